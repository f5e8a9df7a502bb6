#include <fmt/format.h>
#include <asio/post.hpp>

#include "bootstrap/connector_desk.hpp"
#include "bootstrap/peer_socket_setup.hpp"
#include "config/log.hpp"

namespace gridcast::bootstrap {

Coroutine<> Connector::Desk::take_call(std::shared_ptr<Socket> socket) {
  const SocketTimeout deadline(*socket, kHandshakeTimeout);
  try {
    if (is_local(*socket)) local_peer(*socket);
    Handshake handshake(*socket, job_.key, Handshake::Role::callee);
    const std::optional<LastWord> last = co_await handshake.trade_nonces_or_hear_last_word();
    if (last) {
      poller_.post([this, side = kDirections[last->side % kDirections.size()], word = *last] {
        word.runs_on != 0 ? listener_.neighbour_runs(side)
                          : listener_.neighbour_said_farewell(side, word.farewell);
      });
      co_return;
    }
    const auto greeting = Handshake::understand<Greeting>(co_await handshake.receive());
    call_taker_.trust(*socket);
    co_await std::visit([&](const auto& call) { return answer(call, handshake, *socket); },
                        greeting);
  } catch (const std::runtime_error& error) {
    if (const auto* failed = dynamic_cast<const std::system_error*>(&error)) {
      note_shortage(failed->code().value());
    }
    config::Log::of_node(settings_).debug(fmt::format("dropped a call: {}", error.what()));
  }
}

bool Connector::Desk::is_for_this_node(const NeighbourGreeting& call) const {
  const auto name = call.terms.find("job-name");
  return call.to == settings_.node() && name != call.terms.end() &&
         name->second == job_.terms().at("job-name");
}

std::string Connector::Desk::refusal(const NeighbourGreeting& call) const {
  const std::string who = fmt::format("node {}", index(call.from));
  if (auto why = job_.disagreement(call.terms, who)) return *why;
  const auto side = settings_.shape.direction(settings_.node(), call.from);
  if (call.to == settings_.node() && side && opposite(*side) == call.direction &&
      job_.neighbours.contains(*side)) {
    return "";
  }
  return fmt::format("{} called node {} and reached node {}; check the address file", who,
                     index(call.to), index(settings_.node()));
}

Coroutine<> Connector::Desk::answer(const NeighbourGreeting& call, Handshake& handshake,
                                    Socket& socket) {
  const Direction side = opposite(kDirections[index(call.direction) % kDirections.size()]);
  Welcome welcome{.machine = machine_,
                  .astray = !is_for_this_node(call),
                  .credentials = gate_.credentials(side)};
  const bool belongs = !welcome.astray && passes_gate(side, call.credentials);
  if (welcome.astray || belongs) welcome.refusal = refusal(call);
  welcome.ready = open_ && belongs && welcome.refusal.empty();
  if (welcome.ready && has_standby_machines_) {
    follow_neighbours();
    if (call.host != sides_.at(side)->host) co_return;
  }
  if (welcome.ready && sides_.at(side)->line != ConnectionId::none &&
      claims_.keeps_out(side, call.credentials.process, call.member_of, os::clock_now())) {
    welcome.ready = false;
    welcome.left_out_by = claims_.left_out_by(side);
  }
  if (welcome.ready) {
    gate_.note_link(side, call.credentials);
    claims_.note_line(side, call.credentials.process);
  }
  co_await handshake.send(base::encode(welcome));
  if (welcome.astray) {
    report_stray(welcome.refusal);
  } else if (!welcome.refusal.empty()) {
    report(side, welcome.refusal, true);
  }
  if (welcome.ready) co_await hand_over(*sides_.at(side), socket, handshake, call.machine);
}

std::string Connector::Desk::refusal(const RankGreeting& call) const {
  const ProcessId caller = settings_.ranks().process(call.rank);
  const std::string who = settings_.ranks().describe(caller);
  if (auto why = job_.disagreement(call.terms, who)) return *why;
  if (caller.node != settings_.node()) {
    return who + " called another node than its own";
  }
  if (call.run != settings_.run) return who + " and its node's leader differ in `rejoin`";
  if (attached_.contains(call.rank)) return who + " is running twice";
  return call.trouble;
}

Coroutine<> Connector::Desk::answer(const RankGreeting& call, Handshake& handshake,
                                    Socket& socket) {
  if (!is_local(socket) || !takes_ranks_) co_return;
  const pid_t process = local_peer(socket);
  Welcome welcome{.refusal = refusal(call)};
  welcome.ready = welcome.refusal.empty();
  if (welcome.ready) attached_.insert(call.rank);
  co_await handshake.send(base::encode(welcome));
  if (!welcome.ready) {
    poller_.post([this, why = welcome.refusal] { listener_.rank_refused(why); });
    co_return;
  }
  poller_.post([this, process, slot = settings_.ranks().process(call.rank).slot,
                line = std::make_shared<os::Descriptor>(socket.release())] {
    listener_.rank_attached(slot, process, std::move(*line));
  });
}

Coroutine<> Connector::Desk::answer(const AdminGreeting& call, Handshake& handshake,
                                    Socket& /*socket*/) {
  AdminReply reply{.problem = fmt::format("that is node {}", index(settings_.node()))};
  const auto& [run, job_name] = call.addressee;
  if ((run != config::RunId::none && run != gate_.run()) ||
      (!job_name.empty() && job_name != settings_.job_name)) {
    reply.problem = "another job runs there";
  } else if (call.to == settings_.node()) {
    asio::steady_timer served(context_);
    poller_.post([this, &reply, &served, request = call.request] {
      asio::post(context_, [&reply, &served, made = listener_.serve(request)] {
        reply = made;
        served.cancel();
      });
    });
    co_await sleep_until_cancelled(served, kNever);
  }
  co_await handshake.send(base::encode(reply));
}

}  // namespace gridcast::bootstrap
