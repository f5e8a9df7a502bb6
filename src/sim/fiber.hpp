// A stack of its own for one blocking program, inside the simulation's one thread.
#pragma once

#include <boost/context/fiber.hpp>
#include <functional>

namespace gridcast::sim {

// Its body must have returned, or never begun, by the time that it is destroyed.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body) : body_(std::move(body)) {}
  Fiber(const Fiber&) = delete;

  bool under_way() const { return static_cast<bool>(inside_); }
  // Runs the body until it returns or calls suspend().
  void resume();
  void suspend();

 private:
  // The Itanium ABI's record of exceptions in flight, of which a thread has only one.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };
  struct Stack {
    const void* bottom = nullptr;
    std::size_t size = 0;
  };

  void begin();
  void swap_exceptions();

  std::function<void()> body_;
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Stack own_stack_;
  Stack outer_stack_;
  Exceptions exceptions_;
};

}  // namespace gridcast::sim
