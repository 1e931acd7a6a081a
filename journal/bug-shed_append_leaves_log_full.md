# Open: full log disks are sometimes not freed after an append is shed

Found by an independent test of [be103f95](bug-known_full_log_disks_and_restart.md). It ran that bug's script with two small writers that kept going. In 3 of 9 settings, one of them with no node of 0.5.0, a follower stayed at 1 MiB free, and no
write was acknowledged in the 30 s that it watched. Nothing was lost, and writes went on once space was freed by hand. 0.5.0 alone sticks too.

Each setting ran once, with no control, so there is no script. The cause was not traced. A guess is that the flush or its checkpoint waits behind an append that is sent again. No fix has been tried.
