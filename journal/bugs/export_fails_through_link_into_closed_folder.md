# An export fails through a link into a folder that is not writable (open)

**Found by.** An independent test of the commands against 0.5.0. The script of this name shows it on real processes. Its control holds, and so does 0.5.0.

**How it shows.** `export -o LINK` exits with 1 and names its draft, if the link's target is a writable file in a folder that is not. The target stays as it was.

**Cause.** Since [exports are synced](export_file_not_synced.md), one through a link makes its draft beside the target and renames it. 0.5.0 wrote the target in place.

**Not tried.** Writing in place where no draft can be made. An export that broke off would then leave part of a file under the final name, in place of the earlier one, which is worse than the refusal.

**Until then.** Redirect standard output to the link, check the exit code, and run `sync` on the file.
