// usage: forgotten_pattern batch|plain. Gives a name to other messages, after 33 later names.
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const auto trade = [&](const std::string& name, std::size_t count) {
    const std::vector<int> outgoing(count);
    std::vector<int> incoming(count);
    const std::vector<gridcast::PeerCount> messages{{1 - world.rank(), count}};
    return world.exchange({name, messages, messages}, outgoing, incoming);
  };
  const auto use_names = [&](int names) {
    for (int name = 0; name < names; ++name) {
      if (!trade(std::to_string(name), 1)) gridcast::abort();
    }
  };
  use_names(31);
  if (!trade("old", 1)) gridcast::abort();
  if (std::string(arguments[1]) == "plain") {
    use_names(33);
  } else if (!world.batch([&] { use_names(33); })) {
    gridcast::abort();
  }
  std::cout << trade("old", 2) << '\n';
}
