// usage: far_peers BYTES NAME. Each rank sends so many to six ranks that are half the job away, in
// a pattern of that name, and says what share of its bytes it has had to send again.
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*count*/, char** arguments) {
  constexpr int kPeers = 6;
  gridcast::Communicator world = gridcast::join();
  const std::size_t bytes = std::stoul(arguments[1]);
  const int size = world.size();
  gridcast::Pattern pattern{.name = arguments[2]};
  for (int distance = size / 2; distance < size / 2 + kPeers; ++distance) {
    pattern.sends.push_back({(world.rank() + distance) % size, bytes});
    pattern.receives.push_back({(world.rank() + size - distance) % size, bytes});
  }
  const std::vector<char> sent(kPeers * bytes, 1);
  std::vector<char> received(sent.size());
  if (!world.exchange(pattern, sent, received) || received != sent) return 1;
  std::cout << "sent " << 100 * world.statistics().resent_bytes / sent.size() << "% again\n";
}
