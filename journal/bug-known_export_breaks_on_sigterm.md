# Open: `known_export_breaks_on_sigterm`

No fix has been tried. [Its script](../testing/known-bugs/scripts/known_export_breaks_on_sigterm.py) shows it, and the finder's note follows.

- Kind: client error on a graceful stop (loud, not wrong)
- Trigger: SIGTERM to the storage node while an export of 77 MiB is read at 1 MiB/s.
- Expected: the export goes on from the new leader.
- Got: the connection breaks after about 6 MiB.
- Runs: showed in 2 of 2; the control held in 1 of 1. Commit 835166c9.
- Cause: ExportEndpoint/ReadService cannot resume a half-sent region (not traced).
- A fix would have to: resume after the last series sent, or let the node finish its scans.
- Same mistake elsewhere: not looked for.

Admitted in the journal or the manual, and shown on real processes by an independent test. Run again apart from its finder, at 835166c9: it showed in 1 of 1, and its control held in 1 of 1. It takes about 20 s.
