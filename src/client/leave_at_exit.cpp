#include "client/leave_at_exit.hpp"

#include <cstdlib>

#include "client/session.hpp"

namespace gridcast::client {
namespace {

struct Farewell {
  std::weak_ptr<Session> session;
  Farewell* next = nullptr;
};

Farewell* due = nullptr;

void note_exit(int status, void* argument) {
  auto* const farewell = static_cast<Farewell*>(argument);
  if (status != EXIT_SUCCESS) return delete farewell;
  farewell->next = due;
  due = farewell;
}

// Later than any exit handler, since the program's own static objects may still make calls.
[[gnu::destructor]] void bid_farewells() {
  while (due != nullptr) {
    const std::unique_ptr<Farewell> farewell(due);
    due = farewell->next;
    if (const auto session = farewell->session.lock()) session->leave();
  }
}

}  // namespace

void leave_at_exit(const Communicator& world) {
  ::on_exit(note_exit, new Farewell{Access::handle(world).session});
}

}  // namespace gridcast::client
