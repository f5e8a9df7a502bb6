// The two kinds of rank. Both throw std::runtime_error if they cannot start.
#pragma once

#include <functional>
#include <thread>

#include "bootstrap/job_config.hpp"
#include "checkpoint/partner_choices.hpp"
#include "client/endpoint.hpp"
#include "runtime/in_place_buffers.hpp"
#include "runtime/inbox.hpp"

namespace gridcast::runtime {

class MailRings;
struct MeetingRoom;

// Takes a rank's commands to its node, whose notices come back through an Inbox.
class NodeClient {
 public:
  virtual ~NodeClient() = default;
  virtual void post(engine::Command&& command) = 0;
  // These four are client::Endpoint's.
  virtual void will_wait() {}
  virtual bool take_calls_back() { return false; }
  virtual void lend(const client::Loan& /*loan*/) {}
  virtual client::ScratchBuffer share(std::size_t /*size*/, client::ScratchBuffer spare) {
    return spare;
  }
  virtual InPlaceBuffers::Heaps heaps() = 0;
  // Null if there is none. It lasts as long as this does.
  virtual std::shared_ptr<MeetingRoom> meeting_room() = 0;
  virtual std::shared_ptr<checkpoint::SharedChoice> shared_choice() = 0;  // Likewise.
  virtual std::unique_ptr<MailRings> open_mail_rings() = 0;               // Likewise.
  // The program has nothing to do until a notice comes, or until `latest`.
  virtual void help_until(Time /*latest*/) {}
  // For another thread, which has put a notice in the inbox: has help_until() look there.
  virtual void wake_helper() {}
  // Whether the node stands still until this rank next helps.
  virtual bool keeps_node() const { return false; }
  // The program has other things to do, though a call may be open.
  virtual void stop_helping() {}
  // The program tests for a message. If it keeps doing so, it may as well drive the node.
  virtual void help_briefly() {}
  // Brings in all that the node has said. It may write a call's output as soon as it has sent the
  // outcome before, and a program that has seen those bytes must not hear that it is still open.
  virtual void collect_notices() {}
  // For a leader whose rank needs a second process (bootstrap/input_note.hpp). If that has
  // attached, it is told all that was `heard` here, and the rest. This then returns true, once the
  // node has ended. It throws engine::Refused if the node has ended without it.
  virtual bool host_second_process(std::span<const engine::Notice> /*heard*/) { return false; }
  // Stops the node, if this rank hosts it, and waits until it has closed its links.
  virtual void hang_up() {}
  // Has the node stop for good, with its links open, so that it dies only when this process does.
  // Returns whether it had by `latest`. If so, it never touches a buffer again.
  virtual bool halt(Time latest) = 0;

 protected:
  static bool wait_for_halt(Time latest, const std::function<bool()>& has_halted) {
    while (!has_halted()) {
      if (std::chrono::steady_clock::now() >= latest) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    return true;
  }
};

// A node's leader, which hosts the node on a progress thread.
std::unique_ptr<NodeClient> host_node(bootstrap::JobConfig job, Inbox& inbox);
// Stops every node of this process for good at its next heartbeat, as halt() does, but takes no
// lock.
void silence_hosted_nodes();
// Any local rank, which waits for the leader and attaches to it.
std::unique_ptr<NodeClient> attach_to_node(bootstrap::JobConfig job, Inbox& inbox);

}  // namespace gridcast::runtime
