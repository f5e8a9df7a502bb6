// Planning may take longer than a node may be silent, so the node only asks for it, and goes on
// answering its neighbours. All use of a plan::Planner, but for its topology(), must come this way.
#pragma once

#include <memory>
#include <optional>

#include "engine/node.hpp"

namespace gridcast::engine {

// For whatever holds memory that planning has allocated. See Host::free_aside().
template <class T>
std::shared_ptr<T> freed_aside(Host& host, std::shared_ptr<T> owner) {
  T* const object = owner.get();
  return {object, [&host, owner = std::move(owner)](T* /*object*/) mutable {
            host.free_aside(std::move(owner));
          }};
}

// Empty until the driver has the result. It then advances the node.
template <class Result>
using Planned = std::shared_ptr<std::optional<Result>>;

// `work` may outlive the node, so it must own all that it uses. It is skipped if nobody holds the
// result any longer when its turn comes, so maps that follow each other closely leave no backlog.
template <class Work, class Result = std::invoke_result_t<Work>>
Planned<Result> start_planning(Host& host, Work work) {
  Planned<Result> planned = freed_aside(host, std::make_shared<std::optional<Result>>());
  const std::weak_ptr wanted = planned;
  auto made = std::make_shared<std::optional<Result>>();
  auto make = [wanted, made, work = std::move(work)] {
    if (!wanted.expired()) *made = work();
  };
  host.plan_aside(std::move(make), [&host, wanted, made] {
    if (!made->has_value()) return;
    if (const Planned<Result> place = wanted.lock()) return place->swap(*made);
    host.free_aside(std::make_shared<std::optional<Result>>(std::exchange(*made, std::nullopt)));
  });
  return planned;
}

}  // namespace gridcast::engine
