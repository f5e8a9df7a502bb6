#include <gridcast/gridcast.hpp>

int main() {
  const gridcast::Communicator world = gridcast::join();
  gridcast::abort(7);
}
