// A node runs on during exit(), so the library's static objects must never be destroyed. Asio's
// error categories, for one, are in use whenever a link closes, and are not ours to declare
// otherwise. GCC has no -fno-c++-static-destructors, so the linker sends each destructor's
// registration here instead (--wrap, in CMakeLists.txt). Users of libgridcast are not affected.
//
// So inside the library, atexit() does nothing: use on_exit().
//
// One destructor must run all the same. Each file that includes <iostream>, if only through another
// header, has a std::ios_base::Init. The user's std::cout is flushed only once all those are gone.

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" {

int __real___cxa_atexit(void (*destructor)(void*), void* object, void* library);
void _ZNSt8ios_base4InitD1Ev(void* init);  // std::ios_base::Init::~Init()

int __wrap___cxa_atexit(void (*destructor)(void*), void* object, void* library) {
  if (destructor != _ZNSt8ios_base4InitD1Ev) return 0;
  return __real___cxa_atexit(destructor, object, library);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
