// A node runs on during exit(), so the library's static objects must never be destroyed. Asio's
// error categories, for one, are in use whenever a link closes, and are not ours to declare
// otherwise. GCC has no -fno-c++-static-destructors, so the linker sends each destructor's
// registration here instead (--wrap, in CMakeLists.txt). Users of libgridcast are not affected.
//
// So inside the library, atexit() does nothing: use on_exit(). And no file of it may include
// <iostream>, whose static object would keep the user's std::cout from being flushed.

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the linker's name.
extern "C" int __wrap___cxa_atexit(void (* /*destructor*/)(void*), void* /*object*/,
                                   void* /*library*/) {
  return 0;
}
