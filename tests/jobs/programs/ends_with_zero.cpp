// usage: ends_with_zero _exit|return|never_joins. Rank 3 outlasts the others.
#include <unistd.h>

#include <cstdio>
#include <gridcast/gridcast.hpp>
#include <string_view>

int main(int /*count*/, char** arguments) {
  const std::string_view ending = arguments[1];
  std::puts("began");
  std::fflush(stdout);
  if (ending != "never_joins") {
    const gridcast::Communicator world = gridcast::join();
    if (ending == "_exit") ::_exit(0);
  }
  if (std::string_view(std::getenv("GRIDCAST_RANK")) == "3") ::sleep(3);
  return 0;
}
