// sleeps_through_the_end ELEMENTS: rank 1 stops itself in the job's only sum.
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  if (!world.barrier()) return 2;
  std::vector<double> ones(std::stoul(arguments[1]), 1.0);
  std::vector<double> total(ones.size());
  if (world.rank() == 1) std::raise(SIGSTOP);
  const gridcast::Outcome sum =
      world.allreduce(std::span(ones), std::span(total), gridcast::Op::sum);
  std::cout << "outcome: " << name(sum.error()) << std::endl;
  // Their hellos meanwhile fill the sleeper's shared memory.
  if (world.rank() != 1) std::this_thread::sleep_for(std::chrono::seconds(5));
}
