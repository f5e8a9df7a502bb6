# Rows and columns around holes

A row cannot borrow links, so its way round a hole is relayed through the ports of other rows, which
are busy with the same collective. `line` splits that crossing, and spreads it around their load.
