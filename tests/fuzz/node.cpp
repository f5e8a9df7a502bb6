// Node::receive, with packets that were changed and yet passed their checksums. Only a neighbour
// that holds the key can send such a thing, and a node believes its neighbours: it may then hang,
// give a wrong answer or stop at an assertion. It must never leave its own memory.
#include "base/invariant.hpp"
#include "input.hpp"
#include "sim/simulation.hpp"

namespace gridcast {
namespace {

using namespace std::chrono_literals;
using fuzz::Input;

struct Stopped {};

void change_payload(fabric::Payload& payload, Input& input) {
  base::Bytes bytes(payload.bytes().begin(), payload.bytes().end());
  const auto from = bytes.begin() + input.take() % (std::ssize(bytes) + 1);
  const auto to = from + std::min<std::ptrdiff_t>(input.take() % 4, bytes.end() - from);
  const std::span<const std::byte> instead = input.bytes(input.take() % 12);
  bytes.insert(bytes.erase(from, to), instead.begin(), instead.end());
  payload = fabric::Payload::copy(bytes);
}

void change(fabric::Packet& packet, Input& input) {
  const std::array words = {&packet.number, &packet.label.sequence, &packet.label.tag,
                            &packet.label.amount, &packet.label.opcode};
  switch (input.take() % 10) {
    case 0:
      packet.kind = input.take<fabric::Kind>();
      break;
    case 1:
      packet.epoch = static_cast<Epoch>(input.take());
      break;
    case 2:
      (input.take() % 2 == 0 ? packet.source : packet.port) = input.take<NodeId>();
      break;
    case 3:
      (input.take() % 2 == 0 ? packet.head : packet.tail) = input.take<Time>();
      break;
    case 4:
      packet.route = Route::from_bytes({input.take<char>(), input.take<char>()});
      break;
    case 5:
      *words.at(input.take() % words.size()) ^= input.take();
      break;
    case 6:
      *words.at(input.take() % words.size()) = input.take<std::uint32_t>();
      break;
    default:
      change_payload(packet.payload, input);
  }
}

void program(sim::Process& process) {
  Communicator world = process.join();
  std::vector<double> mine(4, 1.0);
  std::vector<double> all(12);
  Split halves = world.split("halves", world.rank() / 2);
  (void)world.allgather(std::span(mine), std::span(all));
  (void)halves.communicator.value_or(world).allreduce(std::span(all), std::span(all), Op::sum);
}

}  // namespace

// Takes the place of the library's own.
void invariant_broken(const char* /*condition*/, const char* /*file*/, int /*line*/) {
  throw Stopped();
}

}  // namespace gridcast

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace gridcast;
  Input input(data, size);
  const std::chrono::microseconds restart_after(200 + 4 * input.take());
  sim::Setup setup{.first_map = Map({1, 3, false}), .emulated = input.take() % 4 != 0};
  int to_let_pass = input.take();
  setup.tamper = [&](fabric::Packet& packet) {
    for (; !input.empty() && to_let_pass-- == 0; to_let_pass = input.take() % 64) {
      change(packet, input);
    }
  };
  try {
    sim::Simulation simulation(setup, program);
    simulation.after(restart_after, [&] { simulation.restart(node_id(2)); });
    simulation.after(250ms, [&] { simulation.stop(); });
    simulation.run();
  } catch (const Stopped&) {
    return 0;
  }
  return 0;
}
