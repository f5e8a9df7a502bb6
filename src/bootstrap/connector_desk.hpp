// What a Connector's thread knows and does. Only the connector's own sources include this.
#pragma once

#include <set>

#include "bootstrap/acceptor.hpp"
#include "bootstrap/connector.hpp"
#include "bootstrap/cores.hpp"
#include "bootstrap/mailbox.hpp"
#include "bootstrap/standby_lifelines.hpp"
#include "os/library_thread.hpp"
#include "os/machine.hpp"
#include "os/socket_keeper.hpp"

namespace gridcast::bootstrap {

class Connector::Desk {
 public:
  Desk(JobConfig& job, os::Poller& poller, transport::LinkThreads& threads, Listener& listener);
  ~Desk();
  void open_lines();
  void name_run(config::RunId run);
  LinkClaims& claims();
  void stop_taking_ranks();
  void confirm_recent_deaths();
  void line_broke(Direction direction, ConnectionId number);
  void redial(Direction direction, ConnectionId number, bool replaces);
  void open_streams(Direction direction, ConnectionId line);
  void say_last_words(const std::map<Direction, fabric::Label>& farewells);

 private:
  static constexpr Duration kConnectTimeout = std::chrono::seconds(1);
  static constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
  static constexpr Duration kSlowHandshake = std::chrono::milliseconds(600);  // Another may begin.
  static constexpr Duration kFirstRetry = std::chrono::milliseconds(2);
  static constexpr Duration kLastRetry = std::chrono::milliseconds(200);

  struct Side {
    Direction direction;
    config::HostPort address;
    asio::steady_timer timer;
    ConnectionId line = ConnectionId::none;
    std::uint64_t name_of_line = 0;
    std::uint64_t other_machine = 0;
    bool thought_alive = false;
    bool death_needs_confirming = false;  // Once for each line that was made.
    bool may_be_asleep = false;
    Time refused_since = kNever;
    bool was_woken_by_lifeline = false;
    Time warn_at = kNever;
    Time greeted_at;
    Duration retry_after = kFirstRetry;
    ConnectionId being_replaced = ConnectionId::none;
    std::weak_ptr<Socket> lifeline;  // The neighbour's.
    std::string host;  // With standby machines: the only one from which the neighbour may call.
  };

  // One end of each link calls. The other only probes, to learn whether the caller has died, or to
  // wake it from standby.
  static bool calls(Direction side) { return side == Direction::east || side == Direction::south; }
  static Coroutine<> sleep_until_cancelled(asio::steady_timer& timer, Time latest);
  // Asio starts a thread for the first name that it looks up. A node that is only ever called would
  // come to that after a fault, when the program may have used up its threads.
  void start_resolver_if_needed();
  void spawn(Coroutine<> task);
  // A node that had lost such a task would go on, and never make a line again. It had better die,
  // as it does when its progress thread has no memory.
  void spawn_for_good(Coroutine<> task);
  NodeId neighbour(Direction side) const;
  void report(Direction side, const std::string& why, bool hopeless);
  void report_stray(const std::string& why);
  // Whether the neighbour is of this run and stage. If not, says why.
  bool passes_gate(Direction side, const Credentials& theirs);
  void note_shortage(int error);
  Coroutine<> hand_over(Side& side, Socket& socket, const Handshake& handshake,
                        std::uint64_t machine);

  // Calling neighbours, wherever they now are: connector_calling.cpp.
  Coroutine<> keep_line(std::shared_ptr<Side> side);
  std::string first_host_of(NodeId node) const;
  // A machine that has lost its place may wake, and keep its lines alive.
  Coroutine<> keep_following_neighbours();
  // The launcher rewrites its address file if a machine's name comes to mean another computer.
  void follow_neighbours();
  // A neighbour on standby has listened since before any node started.
  bool has_long_refused_calls(Side& side, std::error_code error);
  // For a neighbour that has just refused a call. If it is only asleep, this wakes it.
  bool waits_behind_a_firewall(Side& side);
  Coroutine<> let_standby_lifelines_go();
  Coroutine<> try_calling(Side& side);
  Coroutine<> call_again(Side& side, ConnectionId stalled, bool replaces);
  Coroutine<> call_to_say(Direction direction, fabric::Label farewell);
  // The neighbour's unix socket if it is on this machine, and otherwise the TCP one.
  Coroutine<Socket> nearest_way(Direction direction, Socket tcp);
  NeighbourGreeting greeting_for(const Side& side) const;
  Coroutine<> call(Side& side, Socket tcp);

  // Answering neighbours, ranks and admin requests: connector_answering.cpp.
  Coroutine<> take_call(std::shared_ptr<Socket> socket);
  bool is_for_this_node(const NeighbourGreeting& call) const;
  std::string refusal(const NeighbourGreeting& call) const;
  Coroutine<> answer(const NeighbourGreeting& call, Handshake& handshake, Socket& socket);
  std::string refusal(const RankGreeting& call) const;
  Coroutine<> answer(const RankGreeting& call, Handshake& handshake, Socket& socket);
  Coroutine<> answer(const AdminGreeting& call, Handshake& handshake, Socket& /*socket*/);

  // Connections whose only job is to close at a neighbour's death: connector_lifelines.cpp.
  // The caller makes both, since a firewall may let only its calls through.
  Coroutine<> call_for_lifelines(Side& side);
  // Returns whether the neighbour has answered.
  Coroutine<bool> call_for_lifeline(Side& side, bool is_own, Duration timeout);
  void take_lifeline(Side& side, Socket socket, bool is_own);
  Coroutine<> watch_lifeline(Side& side, std::shared_ptr<Socket> socket);
  Coroutine<> answer(const LifelineGreeting& call, Handshake& handshake, Socket& socket);

  // A fast link's further connections: connector_streams.cpp.
  // A link that gets none is only slower.
  Coroutine<> call_for_stream(Side& side, ConnectionId line, std::uint32_t number);
  // Its thread starts from this one, and so may use all the cores that the rank joined with.
  template <class Stream>
  Coroutine<> hand_over_stream(const Side& side, ConnectionId line, std::uint32_t number,
                               Socket& socket, const Handshake& handshake);
  Coroutine<> answer(const StreamGreeting& call, Handshake& handshake, Socket& socket);

  const JobConfig& job_;
  const config::Settings& settings_;
  os::Poller& poller_;
  transport::LinkThreads& link_threads_;
  Listener& listener_;
  StandbyLifelines standby_lifelines_;
  const bool has_standby_machines_ =
      !settings_.hosts.empty() && Mailbox(settings_.mailbox).read(Mailbox::kStandby);
  RunGate gate_{settings_};
  LinkClaims claims_{settings_.timeouts.suspicion};
  std::map<Direction, Time> warn_of_gate_at_;
  const std::uint64_t machine_ = os::machine_identity();
  const std::size_t streams_ = side_streams_of_link(settings_);
  const std::vector<int> stream_cores_ = cores_for_streams(settings_);
  Acceptor call_taker_{[this](auto socket) { return take_call(std::move(socket)); },
                       [this](int error) { note_shortage(error); }};
  std::unique_ptr<os::SocketKeeper> keeper_;  // Of this node's own lifelines.
  std::set<Rank> attached_;
  std::atomic<bool> takes_ranks_ = true;
  std::filesystem::file_time_type addresses_written_ = job_.addresses_written;
  std::uint64_t lines_made_ = 0;
  bool open_ = false;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> busy_{context_.get_executor()};
  std::map<Direction, std::shared_ptr<Side>> sides_;  // Their timers must go before the context.
  std::optional<os::CountedThread> resolver_thread_;
  std::thread thread_;
};

}  // namespace gridcast::bootstrap
