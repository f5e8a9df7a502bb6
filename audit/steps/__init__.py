"""Jobs of client/stepper.cpp: batches, checkpoints, exact sums, and ranks that retire or go home."""
