# The check for clashing names forgot after 16 sets of fields

Found by an independent test of 922bed33, which brought the check. It was never released, and 710e6340 took it out.
[The bug that it was to fix](known_measurement_and_field_clash.md) has how this showed, and is still open.
