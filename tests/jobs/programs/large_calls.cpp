// usage: large_calls messages|requests|blocks|sums COUNT. Correct calls, in unusual numbers. Each
// rank says whether all were exact or refused.
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <map>

#include "../../rough_field.hpp"

namespace {

bool is_sound(const gridcast::Outcome& outcome, bool is_exact) {
  if (!outcome) std::cout << outcome << std::endl;
  return outcome ? is_exact : outcome.error() == gridcast::Error::refused;
}

void say_peak_beyond(std::size_t bytes) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  std::cout << "held " << (usage.ru_maxrss >> 10) - (bytes >> 20) << " MiB more\n";
}

// Rank 0 trades single bytes with ranks 1 and 2 by turns.
bool trade_messages(gridcast::Communicator& world, int count) {
  gridcast::Pattern pattern;
  for (int message = 0; message < count; ++message) {
    const int peer = 1 + message % 2;
    if (world.rank() == 0 || world.rank() == peer)
      pattern.sends.push_back({peer - world.rank(), 1});
  }
  pattern.receives = pattern.sends;
  const std::vector<char> sent(pattern.sends.size(), 1);
  std::vector<char> received(sent.size());
  if (!world.barrier()) return false;
  std::cout << "begins" << std::endl;
  const gridcast::Outcome outcome = world.exchange(pattern, sent, received);
  return is_sound(outcome, received == sent);
}

// Rank 0 starts its sums only once the others have started all of theirs.
bool open_requests(gridcast::Communicator& world, int count) {
  gridcast::Communicator gate = world.duplicate("gate").communicator.value();
  std::vector fields(count, std::vector<long>(4096, 1));
  std::cout << "begins" << std::endl;
  if (world.rank() == 0 && !gate.barrier()) return false;
  std::vector<gridcast::Request> requests;
  requests.reserve(fields.size());
  for (std::vector<long>& field : fields)
    requests.push_back(world.start(world.typed(gridcast::Collective::allreduce, field, field)));
  if (world.rank() != 0 && !gate.barrier()) return false;
  for (std::size_t at = 0; at < fields.size(); ++at) {
    const gridcast::Outcome outcome = requests[at].wait();
    if (!is_sound(outcome, std::ranges::count(fields[at], world.size()) == 4096)) return false;
  }
  return true;
}

// The last rank pauses as soon as it has sent a block's worth.
bool trade_blocks(gridcast::Communicator& world, int bytes) {
  std::vector<double> sent = gridcast::rough_field(bytes / sizeof(double));
  const std::size_t block = sent.size();
  sent.resize(block * world.size());
  for (std::size_t at = block; at < sent.size(); ++at) sent[at] = sent[at - block];
  std::vector<double> received(sent.size(), 2);
  std::cout << "is process " << ::getpid() << std::endl;
  while (::access("go", F_OK) != 0) ::usleep(10'000);
  gridcast::Call call = world.typed(gridcast::Collective::alltoall, sent, received);
  call.zero_copy = true;
  gridcast::Request request = world.start(call);
  if (world.rank() == world.size() - 1) {
    const auto is_busy = [&](const auto& link) { return std::cmp_greater(link.data_bytes, bytes); };
    while (std::ranges::none_of(world.statistics().links, is_busy)) ::usleep(1000);
    std::cout << "pauses" << std::endl;
    std::raise(SIGSTOP);
  }
  const gridcast::Outcome outcome = request.wait();
  say_peak_beyond(2 * sent.size() * sizeof(double));
  return is_sound(outcome, received == sent);
}

// Goes on until the file `stop` exists.
bool repeat_sums(gridcast::Communicator& world, int bytes) {
  std::vector<int> mine(bytes / sizeof(int), 1);
  std::vector<int> total(mine.size());
  while (total.front() == 0) {
    mine.front() = ::access("stop", F_OK) == 0 ? 1 : 0;
    if (!world.allreduce(mine, total, gridcast::Op::sum) || total.back() != world.size())
      return false;
    std::cout << "is process " << ::getpid() << std::endl;
  }
  say_peak_beyond(2 * mine.size() * sizeof(int));
  return true;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const std::map<std::string, bool (*)(gridcast::Communicator&, int)> scenes{
      {"messages", trade_messages},
      {"requests", open_requests},
      {"blocks", trade_blocks},
      {"sums", repeat_sums}};
  if (!scenes.at(arguments[1])(world, std::stoi(arguments[2]))) return 1;
  std::cout << "all was sound\n";
}
