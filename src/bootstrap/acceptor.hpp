// Accepting connections on a port that strangers can reach.
#pragma once

#include <functional>
#include <list>

#include "bootstrap/handshake.hpp"

namespace gridcast::bootstrap {

// A crowd of silent strangers pushes out its own oldest. So it can neither use up the process's
// descriptors nor keep out a neighbour, who proves itself within one round trip.
class Acceptor {
 public:
  // Runs a call's handshake and all that follows. It must end soon if the caller is silent.
  using Answer = std::function<Coroutine<>(std::shared_ptr<Socket>)>;
  // Hears the errno of each failed accept. Another is tried shortly.
  using Trouble = std::function<void(int error)>;

  explicit Acceptor(Answer answer, Trouble trouble = nullptr)
      : answer_(std::move(answer)), trouble_(std::move(trouble)) {}

  // Goes on for as long as its executor runs.
  Coroutine<> take_calls(os::Descriptor listening);

 private:
  void make_room_for(const std::shared_ptr<Socket>& socket);

  Answer answer_;
  Trouble trouble_;
  std::list<std::weak_ptr<Socket>> unproven_;
};

}  // namespace gridcast::bootstrap
