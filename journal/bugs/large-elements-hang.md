# A reduction of large custom elements hung, or took too much memory

**How it showed.** An allreduce of 32 elements of 256 KiB never ended on a damaged 2x20, and nor did one
of two such elements on a healthy 2x2 with `allreduce=snake`. From about 50 kB, a node's windows passed their
cap of 16 MiB. An independent check found it. The verifier rejects these plans, but had only been given
elements of 8 bytes.

**Cause.** Algorithms that need many windows made room for them with smaller packets. But no packet is
smaller than an element. Windows were then rounded down to nothing, or "the largest packet less an element"
wrapped round and was no limit.

**Fix.** An algorithm does not bid if its windows could not hold the elements: `snake`, `tree-packing`,
`line`, `row-column-halves` and both forms of `row-column`. The combs count their windows as if every link
were cut, so no cut can change the choice, and with it the bits. `spanning-tree` and `ring` take every size.
One that was asked for gives way with the usual warning.

**Test.** `Plans.AreRightForElementsOfAnySize` has the verifier prove every algorithm for elements from 1 byte
to 256 KiB, on sound maps and with cuts and slow links, within the cap and with one order of combining on both.
`Plans.AreRightForTheLeastAndTheGreatestSettings` does so at the limits of `bandwidth`, `latency` and
`machine-bandwidth`, for all collectives.

An independent check proved plans with large elements on heavily damaged sites, and sampled the windows on grids as wide as 2x2048. All held.

**Cost.** Sums of elements of tens of kilobytes may take a slower algorithm than before, and so have other bits.
