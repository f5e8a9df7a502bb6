#pragma once

namespace gridcast {

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace gridcast

// A bug is an assertion, and assertions stay on in release builds: a crash is a fault that the
// survivors handle, and a wrong answer is not.
#define GRIDCAST_ASSERT(...) \
  ((__VA_ARGS__) ? void() : ::gridcast::invariant_broken(#__VA_ARGS__, __FILE__, __LINE__))
