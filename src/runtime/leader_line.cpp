#include "runtime/leader_line.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <asio/co_spawn.hpp>
#include <asio/use_future.hpp>

#include "bootstrap/handshake.hpp"
#include "os/poller.hpp"
#include "os/process_handle.hpp"
#include "runtime/node_board.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

// GCC 12 inlines the allocator of the coroutine's frame but not its deleter, and sees a mismatch.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

// With any `trouble`, the node refuses this rank.
bootstrap::Coroutine<LeaderLine> call_node(const bootstrap::JobConfig& job, std::string trouble) {
  const config::Settings& settings = job.settings;
  const bootstrap::Greeting greeting =
      bootstrap::RankGreeting{job.terms(), settings.process, trouble, settings.run};
  const Time latest = os::clock_now() + settings.timeouts.start;
  // Searching is slow when thousands of ranks start at once, and is seldom needed.
  constexpr int kTriesPerSearch = 16;
  int tries = 0;
  Time last_answer = os::clock_now();
  for (Duration pause = 1ms; os::clock_now() < latest;
       pause = std::min<Duration>(2 * pause, 100ms)) {
    try {
      const bootstrap::Search search = ++tries % kTriesPerSearch == 0
                                           ? bootstrap::Search::all_names
                                           : bootstrap::Search::usual_name;
      bootstrap::Socket socket =
          co_await bootstrap::connect_to_node_here(job.local_name(settings.node()), search);
      const bootstrap::SocketTimeout deadline(socket, latest - os::clock_now());
      // Before the handshake, which then shows that the id was still the leader's.
      os::Descriptor process = os::open_process_handle(bootstrap::local_peer(socket));
      const auto welcome = bootstrap::Handshake::understand<bootstrap::Welcome>(
          co_await bootstrap::greet(socket, job.key, greeting));
      if (!welcome.ready) throw std::runtime_error(welcome.refusal);
      LeaderLine leader;
      leader.socket = LocalRankSocket(os::Descriptor(socket.release()));
      leader.process = std::move(process);
      co_return leader;
    } catch (const std::system_error& error) {
      if (os::lacks_descriptors(error.code().value())) throw;
      if (job.is_second_process && tries % kTriesPerSearch == 0 &&
          error.code() == asio::error::connection_refused)
        throw std::runtime_error(die_unless_warned(settings, "its node has ended").reason);
      // Otherwise the node leader has not started yet. One on standby has listened all along.
      if (error.code() != asio::error::connection_refused) last_answer = os::clock_now();
      if (job.neighbours_stand_by && tries % kTriesPerSearch == 0 &&
          os::clock_now() - last_answer >= settings.timeouts.give_up()) {
        throw std::runtime_error(
            fmt::format("{} ended before the job had started", settings.who(0)));
      }
    }
    co_await bootstrap::pause_for(pause);
  }
  throw std::runtime_error(
      fmt::format("{} waited in vain for {}, which must run on the same machine with the same key",
                  settings.who(), settings.who(0)));
}

os::Descriptor wait_for_file(LeaderLine& leader, const config::Settings& settings) {
  constexpr std::chrono::milliseconds kWait = 100ms;
  std::array<pollfd, 2> files = {{{.fd = leader.socket.socket().get(), .events = POLLIN},
                                  {.fd = leader.process.get(), .events = POLLIN}}};
  for (Duration waited{}; waited < settings.timeouts.start; waited += kWait) {
    ::poll(files.data(), files.size(), kWait.count());
    if (std::optional<os::Descriptor> file = leader.socket.receive_file()) {
      if (!*file) throw std::system_error(EMFILE, std::generic_category(), "cannot reach the node");
      return std::move(*file);
    }
    if (leader.socket.closed() || files[1].revents != 0)
      throw std::runtime_error(die_unless_warned(settings, "its node's leader has ended").reason);
  }
  throw std::runtime_error(fmt::format("{} has stopped answering", settings.who(0)));
}

}  // namespace

LeaderLine call_leader(const bootstrap::JobConfig& job) {
  std::shared_ptr<SharedHeap> heap;
  std::string trouble;
  try {
    heap = std::make_shared<SharedHeap>();
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    trouble = fmt::format("{}: {}", job.settings.who(), error.what());
  }
  asio::io_context context(1);
  auto found = asio::co_spawn(context, call_node(job, trouble), asio::use_future);
  context.run();
  LeaderLine leader = found.get();
  leader.own_heap = std::move(heap);
  leader.outgoing = std::make_unique<QueueWriter>(*leader.own_heap);
  leader.socket.send_file(leader.own_heap->file());
  leader.nodes_heap = std::make_shared<HeapView>(wait_for_file(leader, job.settings));
  if (leader.nodes_heap->as<NodeBoard>(0).ipc != ipc_identity()) leader.own_heap->stay_in_file();
  leader.wake_fd = wait_for_file(leader, job.settings);
  return leader;
}

}  // namespace gridcast::runtime
