// A job to be examined. It sums over its rows and then over the world until the file `stop` exists,
// and each rank writes its process number to `pid.RANK` after its first round.
//
//   the file `late.RANK`   keeps that rank from calling, for as long as it exists
//   the file `slow.RANK`   makes that rank slow its node's eastward link to a tenth
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "../rough_field.hpp"
#include "bootstrap/admin.hpp"
#include "gridcast/gridcast.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

bool slow_own_link() {
  const config::Settings settings = config::read_settings();
  const Link link{settings.node(),
                  settings.shape.neighbour(settings.node(), Direction::east).value()};
  const bootstrap::AdminQuestion question{
      settings.node(), config::Impairment{link, 0, config::Impairment::kWhole / 10}};
  return bootstrap::ask_nodes(config::read_addresses(settings.addresses),
                              config::Key::read(settings.key_file), {&question, 1}, 30s)[0]
      .status.has_value();
}

}  // namespace

int main() {
  Communicator world = join();
  Communicator row = world.split_rows().communicator.value();
  const auto own_file = [&](const char* name) { return fmt::format("{}.{}", name, world.rank()); };
  const std::vector<double> start = rough_field(32768);
  for (int round = 0, stop = 0; stop == 0; ++round) {
    std::this_thread::sleep_for(20ms);
    while (std::filesystem::exists(own_file("late"))) std::this_thread::sleep_for(20ms);
    if (std::filesystem::exists(own_file("slow")) && slow_own_link()) {
      std::filesystem::remove(own_file("slow"));
    }
    std::vector<double> field = start;
    (void)row.allreduce(std::span(field), std::span(field), Op::sum);
    const int asked = world.rank() == 0 && std::filesystem::exists("stop") ? 1 : 0;
    (void)world.allreduce(std::span(&asked, 1), std::span(&stop, 1), Op::sum);
    if (round == 0) std::ofstream(own_file("pid")) << ::getpid() << '\n';
  }
}
