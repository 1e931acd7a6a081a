# Open: rows pass the limit on new series while a region's recent files cannot be read

It is what the fix for [failovers](failover_lifts_series_limit.md) left. 0.7.0 has it too. No data is lost.

**How it shows.** A region moves while reads of data files fail. After a second, four writes of 100 new series pass a limit of 250. The script `unread_region_lifts_series_limit` shows it.
By reading, the same happens for as long as a sound first read takes beyond a second, as it can after the failover of a large region.

**Why it stays.** Until that read ends the leader knows no series, so the whole live fleet looks like a leak. [The rule for old rows](unreadable_file_lets_old_rows_pass.md) would give every write of a fleet that is
larger than its limit 503, through a whole store outage, or for two days after one file is damaged. Agents would then drop points. It was not built.

**Left to try.** A first read that goes around unreadable files would know most live series from the buffers and the other files. It would not help just after a flush in an outage.
