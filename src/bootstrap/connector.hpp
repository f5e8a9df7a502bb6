// Makes and takes all of a node's calls, on a thread of its own, so that no stranger, name server
// or handshake can hold up the progress thread.
#pragma once

#include <functional>
#include <memory>

#include "bootstrap/admin.hpp"
#include "bootstrap/job_config.hpp"
#include "bootstrap/link_claims.hpp"
#include "transport/connection.hpp"

namespace gridcast::bootstrap {

// Counts a node's lines, so that news of an old one is not taken for news of its successor.
enum class ConnectionId : std::uint64_t { none };

class Connector {
 public:
  // Hears of calls on the thread that runs the Poller's tasks.
  class Listener {
   public:
    virtual ~Listener() = default;
    // It replaces any line on that side.
    virtual void line_opened(Direction side, ConnectionId number, transport::PeerSocket line) = 0;
    virtual void stream_opened(Direction side, ConnectionId beside,
                               transport::AnySideStream stream) = 0;
    // The neighbour's address has refused a call since its last line broke.
    virtual void neighbour_gone(Direction side) = 0;
    // A neighbour on standby has refused every call for long. It has ended, or a firewall is in the
    // way, which only its other neighbours can tell.
    virtual void neighbour_refuses(Direction side, std::string why) = 0;
    // The neighbour's machine has answered a redial().
    virtual void neighbour_reachable(Direction side) = 0;
    // Its process took such a call, or made one. A kernel answers even for one that is stopped.
    virtual void neighbour_runs(Direction /*side*/) {}
    // A neighbour has ended with the job, and its line may not have told.
    virtual void neighbour_said_farewell(Direction side, const fabric::Label& hello) = 0;
    // A neighbour keeps to another process of this node, and says that this map holds no
    // incarnation from before it.
    virtual void was_replaced(Epoch by) = 0;
    // Why a side has no line. If `hopeless`, the settings differ and waiting cannot help.
    virtual void line_trouble(Direction side, std::string why, bool hopeless) = 0;
    // A well signed call was of another job, or reached another node than it was meant for. It may
    // show a mistake, but anyone can pass a call on, so it is no reason to give up.
    virtual void stray_call(std::string why) = 0;
    virtual void rank_attached(engine::Slot slot, pid_t process, os::Descriptor socket) = 0;
    virtual void rank_refused(std::string why) = 0;
    // A call failed for want of file descriptors, so some line may never be made.
    virtual void out_of_descriptors() = 0;
    virtual AdminReply serve(const AdminRequest& request) = 0;
  };

  // Takes the job's listening sockets. Ranks and admin requests are served from now on.
  Connector(JobConfig& job, os::Poller& poller, transport::LinkThreads& threads,
            Listener& listener);
  ~Connector();

  LinkClaims& claims();
  // From now on, keeps a line to each neighbour, calling again for as long as it takes.
  void open_lines();
  // For a founder, once the first map has admitted it.
  void name_run(config::RunId run);
  // A rank that has heard of the node's end may at once call for the next node of this name. From
  // now on it finds nobody, and so calls again.
  void stop_taking_ranks();
  // A node forgets the death of a neighbour that a map admits, which may be that very process. So
  // after a new map, each that has lately been found gone is looked for once more.
  void confirm_recent_deaths();
  void line_broke(Direction side, ConnectionId number);
  // Calls a neighbour whose line is stalled. Either end may. The line stays until another is made.
  void redial(Direction side, ConnectionId number, bool replaces);
  // Tries once to open side streams towards the neighbour, if both nodes have the cores for them.
  void open_streams(Direction side, ConnectionId beside);
  // Leaves each of these neighbours its farewell on a new connection. Waits for about a second at
  // most.
  void say_last_words(const std::map<Direction, fabric::Label>& farewells);

 private:
  class Desk;
  std::unique_ptr<Desk> desk_;
};

}  // namespace gridcast::bootstrap
