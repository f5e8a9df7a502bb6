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
  // This caller has shown that it holds the key, and no longer gives way.
  void trust(const Socket& socket);
  // For when descriptors have run out. Closes the callers that have had time to prove themselves,
  // and returns whether strangers may have caused the shortage.
  bool turn_strangers_away();

 private:
  struct Caller {
    std::weak_ptr<Socket> socket;
    Time came;
  };

  void take(const asio::any_io_executor& executor, int family, os::Descriptor accepted);
  void make_room_for(const std::shared_ptr<Socket>& socket);
  void forget_those_gone();
  void close_oldest();

  Answer answer_;
  Trouble trouble_;
  std::list<Caller> unproven_;
  Time strangers_blamed_until_;
};

}  // namespace gridcast::bootstrap
