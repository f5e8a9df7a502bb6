// sleeps_through_the_end ELEMENTS [full]: rank 1 stops itself in the job's only sum.
#include <sys/socket.h>

#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

// Hellos then fill them, as a long halo does those of the usual size if the pause comes at its
// start.
void shrink_receive_buffers() {
  const int least = 1;
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    ::setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &least, sizeof least);
  }
}

}  // namespace

int main(int count, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  std::vector<double> ones(std::stoul(arguments[1]), 1.0);
  std::vector<double> total(ones.size());
  if (world.rank() == 1 && count > 2) shrink_receive_buffers();
  if (world.rank() == 1) std::raise(SIGSTOP);
  const gridcast::Outcome sum =
      world.allreduce(std::span(ones), std::span(total), gridcast::Op::sum);
  std::cout << "outcome: " << name(sum.error()) << std::endl;
  // Their hellos meanwhile fill the sleeper's shared memory.
  if (world.rank() != 1) std::this_thread::sleep_for(std::chrono::seconds(5));
}
