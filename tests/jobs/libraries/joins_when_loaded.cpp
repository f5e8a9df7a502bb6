// Joins before main(), and so before the C library has registered the libraries' destructors.
#include <gridcast/gridcast.hpp>

extern "C" {
[[gnu::visibility("default")]] gridcast::Communicator* early_world =
    new gridcast::Communicator(gridcast::join());
}
