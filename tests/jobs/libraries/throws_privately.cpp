// It is linked to a C++ library of its own, which it hides.
extern "C" [[gnu::visibility("default")]] void throw_privately() { throw 1; }
