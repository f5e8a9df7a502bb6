// Planning may take longer than a node may be silent, so the node only asks for it, and goes on
// answering its neighbours. All use of a plan::Planner, but for its topology(), must come this way.
#pragma once

#include <memory>
#include <optional>

#include "engine/node.hpp"

namespace gridcast::engine {

// Empty until the driver has the result. It then advances the node.
template <class Result>
using Planned = std::shared_ptr<std::optional<Result>>;

// `work` may outlive the node, so it must own all that it uses. It is skipped if nobody holds the
// result any longer when its turn comes, so maps that follow each other closely leave no backlog.
template <class Work, class Result = std::invoke_result_t<Work>>
Planned<Result> start_planning(Host& host, Work work) {
  auto planned = std::make_shared<std::optional<Result>>();
  host.plan_aside([wanted = std::weak_ptr(planned), work = std::move(work)]() -> Host::HandOver {
    if (wanted.expired()) return [] {};
    return [wanted, result = work()] {
      if (const Planned<Result> place = wanted.lock()) *place = result;
    };
  });
  return planned;
}

}  // namespace gridcast::engine
