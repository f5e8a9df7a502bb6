# Batches, and mismatches without a recovery
