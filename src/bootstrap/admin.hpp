// Asking running nodes how they are, and breaking their links on purpose. A node serves these
// requests on its main address, to anyone who holds the job's key. Its own machine asks on a unix
// socket, and so needs no network.
#pragma once

#include "config/addresses.hpp"
#include "config/key.hpp"
#include "config/settings.hpp"
#include "engine/status.hpp"

namespace gridcast::bootstrap {

// Every reply holds the status, so this asks for nothing more.
struct AskStatus {
  auto fields() { return std::tie(); }
};

// Loses, or stops losing, every packet that `from` sends to `to`. No socket closes. Either end can
// do it, so tell both, in case one is paused or restarts.
struct SilentCut {
  NodeId from{};
  NodeId to{};
  bool cut = true;
  auto fields() { return std::tie(from, to, cut); }
};

// Closes the connection to a neighbour, which loses what it held. Tell only one end.
struct ResetLink {
  Link link;
  auto fields() { return std::tie(link); }
};

// Flips one bit of the next data packet that the node sends that way, after its check is made.
struct CorruptPacket {
  Direction direction{};
  auto fields() { return std::tie(direction); }
};

// Lets a node whose ranks are all leaving go, without waiting for the others. Any other ignores it.
struct LeaveNow {
  auto fields() { return std::tie(); }
};

// The node gives up its ranks in the next blocking save, and then stays out. An idle one goes at
// once.
struct Retire {
  auto fields() { return std::tie(); }
};

using AdminRequest = std::variant<AskStatus, SilentCut, config::Impairment, ResetLink,
                                  CorruptPacket, LeaveNow, Retire>;

struct AdminQuestion {
  NodeId node{};
  AdminRequest request;
};

struct AdminReply {
  std::optional<engine::Status> status;  // As it was once the request had been carried out.
  std::string problem;                   // Why there is none, such as "connection refused".
  config::SettingTexts job;              // Those needed to make sense of a status.
  auto fields() { return std::tie(status, problem, job); }
};

// Whose nodes are to answer and obey. What is left empty fits any.
struct Addressee {
  config::RunId run = config::RunId::none;
  std::string job_name = {};
  auto fields() { return std::tie(run, job_name); }
};

// Of the unix socket of the node with this main address.
std::string local_admin_name(const config::HostPort& main, const config::Key& key);

// Asks many nodes at once, and gives one reply for each question. A node that has not answered
// within `patience` of being called counts as silent.
std::vector<AdminReply> ask_nodes(std::span<const config::NodeAddress> addresses,
                                  const config::Key& key, std::span<const AdminQuestion> questions,
                                  Duration timeout, const Addressee& addressee = {});

}  // namespace gridcast::bootstrap
