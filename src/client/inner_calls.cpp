#include "client/inner_calls.hpp"

#include "client/session.hpp"

namespace gridcast::client {

std::shared_ptr<PendingCall> get_back_in_step(const CommHandle& handle,
                                              bool is_for_request) noexcept {
  constexpr Duration kPatience = std::chrono::seconds(1);
  Session& session = *handle.session;
  if (!session.begin_barriers(*handle.status)) return nullptr;
  engine::DueChange untold;
  for (;;) {
    auto barrier = std::make_shared<PendingCall>();
    barrier->session = handle.session;
    barrier->status = handle.status;
    barrier->is_hidden = true;
    session.issue(*barrier, {.signature = 1, .deadline = handle.deadline});
    auto outcome =
        session.await(*barrier, is_for_request ? std::optional(kPatience) : std::nullopt);
    if (!outcome) {
      session.counters();  // However slow the node is, this hears of a number that had failed.
      outcome = session.await(*barrier, Duration());
    }
    if (outcome && outcome->error == Error::membership_changed) {
      untold.add({engine::RankList(outcome->left), engine::RankList(outcome->came)});
    } else {
      session.keep_due(*handle.status, untold);
      return barrier;
    }
  }
}

}  // namespace gridcast::client
