# Skew of over two intervals fakes a counter's reset

**Open.** It was fixed in 0b6a381d, and b64c668e took the fix out.

**Found by** an independent test of [e830f3ce](ha-pairs-at-read-time.md). Scrapes came every second, b's clock was 5 s ahead, and a missed one scrape. A rate of 1 read as 20,410.

**Cause.** b's sample fills the gap with a value from 5 s earlier. The check for that looks only two samples away.

**The attempt.** `ReplicaChoice.isSkewed` passed over a sample up to 2 minutes and 128 samples from the change of replica. The filling replica had to be sending at the change and not to have fallen since, and one
replica had to reach the other's value by rising alone. The script held, as did a test with skews up to 110 s. But it [hid two minutes of a plain gauge](bug-pair_blip_hides_other_replica.md) when the clocks agreed, which is worse.

**No rule can be right for both.** A store has times and values, and knows neither the clocks nor the type. Take scrapes of 15 s. a sends 0, 0, 0, 1 and dies. b sends 0 throughout, and 1 from seven scrapes later.

- It may be a counter that rose once, with b's clock 105 s ahead. Then b's seven zeros must be hidden, or they fake a reset.
- It may be an alarm that blipped for a alone and later went off, with clocks that agree. Then they are acknowledged readings, and must show.

The samples are the same and the right answers differ. Demanding a strict rise would pass both scripts, but only moves the case: a filling tank that a's probe reads five steps higher than b's has
exactly this script's samples. It would also miss every counter that pauses. That was set aside on paper.

**What helps.** Clocks within two scrape intervals of each other, as the manual says.
