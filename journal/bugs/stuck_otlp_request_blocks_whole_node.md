# One large request to a stuck region kept writes from its whole node

Found by an independent test of the limits. While one topic was down, a request of 4,000 histograms for its region made one-line writes to the node's other region get 503.

**Cause.** A write is judged before it is counted, so that one of any size gets in. This one filled the gateway's window for the node, until its 504.

**Fix.** A stalled region counts towards that window only up to its share, an eighth. That holds for every protocol.

**Cost.** A region is called stalled after 2 s, so the node's other writes can wait that long.

**Test.** `StalledRegionTest`.
