# A reader takes a quad for a long double

**Found by** an independent check of checkpoints on disk. 1.5 was saved as a `__float128`, and read as a `long double` of another value.

**Cause.** C++ spelled every float of 16 bytes `<f16`, and under `-std=c++20` gave a `__float128` no type at all.

**Fix.** It is `<F16`, as Fortran's kind 16 is. Earlier checkpoints of it must still open, and they say `<f16`. So a true `long double` now says so in its third text, and a quad fits an `<f16` only if that has none.

**What is left.** An earlier release's `<f16` from C++ or Fortran may be either. The fact was never stored.

**Test.** `engine.PartForms.AQuadIsNoLongDouble`, and `AQuadFitsWhatAnEarlierReleaseMayHaveSavedOfIt`.
