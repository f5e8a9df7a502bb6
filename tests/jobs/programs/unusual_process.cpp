// A rank whose process is in some unusual state. The scene is the argument.
#include <gridcast/gridcast.h>
#include <malloc.h>
#include <unistd.h>

#include <cfenv>
#include <cstdio>
#include <gridcast/gridcast.hpp>
#include <map>
#include <thread>

namespace {

using gridcast::Communicator;

bool join_again_and_again() {
  for (int round = 0; round < 10; ++round) {
    Communicator world = gridcast::join();
    const gridcast::Outcome outcome = world.barrier();
    if (!outcome || std::ssize(outcome.members()) != world.size()) return false;
  }
  return true;
}

// What is printed must be lost as before, and not go into one of the library's files.
bool join_with_closed_streams() {
  for (const int stream : {0, 1, 2}) ::close(stream);
  Communicator world = gridcast::join();
  for (const int stream : {0, 1, 2}) {
    if (::write(stream, "step 1\n", 7) >= 0 || errno != EBADF) ::_exit(1);
  }
  return static_cast<bool>(world.barrier());
}

bool join_with_all_traps_on() {
  ::feenableexcept(FE_ALL_EXCEPT);
  const int traps = ::fegetexcept();
  gridcast::preview();
  Communicator world = gridcast::join();
  std::array<long, 1> count = {1};
  return world.allreduce(count, count, gridcast::Op::sum) && ::fegetexcept() == traps;
}

bool set_a_deadline_in_c_with_all_traps_on() {
  gridcast_comm* world = nullptr;
  if (gridcast_join(nullptr, &world) != GRIDCAST_OK) return false;
  ::feenableexcept(FE_ALL_EXCEPT);
  const int traps = ::fegetexcept();
  return gridcast_set_deadline(world, 1000.1) == GRIDCAST_OK && ::fegetexcept() == traps &&
         gridcast_barrier(world) == GRIDCAST_OK;
}

bool keep_small_requests_between_large_sums() {
  const auto in_use = [] { return ::mallinfo2().hblkhd + ::mallinfo2().uordblks; };
  Communicator world = gridcast::join();
  std::vector<long> field(1 << 19);
  std::array<std::array<long, 1>, 12> energies{};
  std::vector<gridcast::Request> requests;
  const std::size_t before = in_use();
  for (auto& energy : energies) {
    if (!world.allreduce(field, field, gridcast::Op::sum)) return false;
    requests.push_back(world.start(world.typed(gridcast::Collective::allreduce, energy, energy)));
  }
  const std::size_t after = in_use();
  for (gridcast::Request& request : requests) {
    if (!request.wait()) return false;
  }
  return after < before + 4 * field.size() * sizeof(long);
}

// Streams are flushed last of all, when the rank has left and exit() has destroyed everything.
bool call_from_another_thread_after_leaving() {
  static auto* const world = new Communicator(gridcast::join());
  const auto flush = [](void* /*cookie*/, const char* /*text*/, std::size_t size) -> ssize_t {
    const std::array<long, 1> input = {1};
    std::array<long, 1> destroyed = {7};
    std::thread([&] {
      if (world->allreduce(input, destroyed, gridcast::Op::sum)) ::_exit(1);
    }).join();
    ::_exit(destroyed[0] == 7 ? 0 : 1);
    return static_cast<ssize_t>(size);
  };
  std::fputc('.', ::fopencookie(nullptr, "w", {.write = flush}));
  return true;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string, bool (*)()> scenes = {
      {"joins-again", join_again_and_again},
      {"closed-streams", join_with_closed_streams},
      {"traps", join_with_all_traps_on},
      {"traps-in-c", set_a_deadline_in_c_with_all_traps_on},
      {"small-requests", keep_small_requests_between_large_sums},
      {"call-after-leaving", call_from_another_thread_after_leaving}};
  return scenes.at(argv[1])() ? 0 : 1;
}
