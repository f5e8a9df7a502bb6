// It is linked to a C++ library of its own, which it hides.
extern "C" [[gnu::visibility("default")]] void throw_privately() { throw 1; }

extern "C" [[gnu::visibility("default")]] void clear_by_throwing(double* value) try {
  struct Owner {
    double* owned;
    ~Owner() { *owned = 0; }
  };
  const Owner owner{value};
  throw 1;
} catch (int) {
}
