// usage: namesake_operations LIBRARY_WITH_SUM LIBRARY_WITH_MAXIMUM
// Both are built from libraries/own_merge.cpp. First all ranks give the sum, then only even ones.
#include <dlfcn.h>

#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

using Maker = void(std::string_view, gridcast::Reduction<int>&);

Maker* load(const char* library, const char* name) {
  return reinterpret_cast<Maker*>(dlsym(dlopen(library, RTLD_NOW), name));
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) return 2;
  Maker* const sum = load(words[1], "own_sum");
  Maker* const maximum = load(words[2], "own_maximum");
  gridcast::Communicator world = gridcast::join();
  for (const char* form : {"struct", "lambda", "function", "wrapped"}) {
    std::cout << form << ':';
    for (Maker* make : {sum, world.rank() % 2 == 0 ? sum : maximum}) {
      gridcast::Reduction<int> operation = gridcast::Op::min;
      make(form, operation);
      std::array value = {world.rank() + 1};
      const gridcast::Outcome outcome = world.allreduce(value, value, operation);
      std::cout << ' ' << (outcome ? std::to_string(value[0]) : std::string(name(outcome.error())));
    }
    std::cout << '\n';
  }
}
