#include "recorder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "history/line.hpp"

namespace gridcast::faults {
namespace {

using history::list_text;
using namespace std::chrono_literals;

std::int64_t nanoseconds(ClientEnvironment& surroundings) {
  return surroundings.now().time_since_epoch().count();
}

std::string time_field(ClientEnvironment& surroundings) {
  return surroundings.shares_clock() ? fmt::format(" at={}", nanoseconds(surroundings)) : "";
}

}  // namespace

Recorder::Flight::Flight(const Channel& channel, const Recipe& recipe, bool in_place,
                         const RanksByPlace& places)
    : on(channel),
      sequence(channel.sequence()),
      specimen(recipe, channel.communicator, in_place, places) {}

Recorder::Recorder(ClientEnvironment& surroundings, Rank world_rank, int rejoins,
                   std::string former_life)
    : surroundings_(surroundings),
      former_life_(std::move(former_life)),
      life_(fmt::format("{:x}.{}", nanoseconds(surroundings), rejoins)),
      identity_(fmt::format("rank={} life={}", world_rank, life_)),
      random_(sim::scramble(world_rank, nanoseconds(surroundings))) {
  if (const auto process = surroundings.process())
    write("joined", fmt::format("process={}", *process));
}

void Recorder::write(std::string_view kind, std::string_view fields) {
  surroundings_.write(fmt::format("{} {} {}", kind, identity_, fields));
}

Channel Recorder::opened(Communicator communicator) {
  std::vector<Rank> roster(communicator.size());
  for (Rank rank = 0; rank < communicator.size(); ++rank) {
    roster[rank] = communicator.world_rank(rank);
  }
  // The script uses no name twice, so the parents' names are left out.
  std::string name = communicator.name().substr(communicator.name().rfind('/') + 1);
  if (name == "world") places_ = ranks_by_place(communicator);
  if (name != "world") name += fmt::format("@{}", roster.front());
  std::string more;
  if (name == "world" && surroundings_.process()) {
    more = fmt::format(" spares={}",
                       places_.size() * communicator.grid().ranks_per_node - roster.size());
  }
  if (name == "world" && !former_life_.empty()) more += " after=" + former_life_;
  write("opened", fmt::format("comm={} roster={} members={} next={} successes={}{}", name,
                              list_text(roster), list_text(communicator.members()),
                              communicator.next_sequence(), communicator.successes(), more));
  std::vector<Rank> members = communicator.members();
  return {std::move(communicator), std::move(name), std::move(members)};
}

void Recorder::called(const Channel& on, std::string_view fields) {
  write("called", fmt::format("{} seq={}{} {}{}", on.fields(), on.sequence(),
                              on.place ? fmt::format(" place={}", *on.place) : "", fields,
                              time_field(surroundings_)));
}

void Recorder::returned(const Channel& on, const Outcome& outcome, std::string_view fields) {
  evicted_ = evicted_ || needs_rejoin(outcome.error());
  failures_inside_ += !outcome && outcome.provisional() ? 1 : 0;
  std::string who = outcome ? " algorithm=" + outcome.algorithm()
                            : fmt::format(" left={} came={} culprits={}", list_text(outcome.left()),
                                          list_text(outcome.came()), list_text(outcome.culprits()));
  if (outcome.provisional()) who += fmt::format(" provisional={}", on.place.value());
  if (std::string reason = outcome.reason(); !reason.empty()) {
    std::ranges::replace(reason, ' ', '_');
    who += " reason=" + reason;
  }
  write("returned",
        fmt::format("{} seq={} error={} members={}{}{}{}", on.fields(), outcome.sequence(),
                    name(outcome.error()), list_text(outcome.members()), who, fields,
                    time_field(surroundings_)));
}

void Recorder::call(Channel& on, const Recipe& recipe, bool waits, bool has_deadline) {
  Flights next;
  Flight& flight = next.emplace_back(on, recipe, random_.percent(30), places_);
  if (flight.specimen.result()) take_result_from_earlier_calls(flight.specimen);
  const bool blocks = waits && open_.empty();
  open_.splice(open_.end(), next);
  called(on, flight.specimen.describe_call() + (has_deadline ? " deadline=1" : ""));
  const std::string name = on.place ? fmt::format("{} {}", on.fields(), (*on.place)++) : on.name;
  surroundings_.note({name, flight.sequence, recipe.collective, flight.specimen.input_bytes(),
                      flight.specimen.output_bytes()});
  if (blocks) {
    return land(open_.begin(), on.communicator.run(flight.specimen.call()));
  }
  Call call = flight.specimen.call();
  // Copies would hide a write that came too early or too late.
  call.zero_copy = sim::scramble(flight.sequence, on.communicator.rank()) % 4 != 0;
  flight.request = on.communicator.start(call);
  if (waits) wait_for_all();
}

// The node's other ranks may have made the next call already, and it may have failed for them.
void Recorder::take_result_from_earlier_calls(Specimen& next) {
  const auto has_it = [&](const Flight& it) { return it.specimen.result() == next.result(); };
  if (std::ranges::any_of(open_, has_it)) wait_for_all();
  if (random_.percent(20)) surroundings_.sleep(random_.up_to(5ms));
  if (const auto last = std::ranges::find_if(landed_, has_it); last != landed_.end()) {
    if (last->specimen.touched()) touched(*last, "late");
    landed_.erase(last);
  }
  next.look_at_result();
}

void Recorder::wait_for_all() {
  for (int polls = random_.between(-6, 6); polls > 0 && open_.size() > 1; --polls) {
    surroundings_.sleep(random_.up_to(1ms));
    look_for_early_writes();
  }
  while (!open_.empty()) {
    const auto chosen = std::next(open_.begin(), static_cast<int>(random_.below(open_.size())));
    land_in_order(chosen, chosen->request->wait());
  }
}

// Earlier calls on its communicator must be over too. One that is not is written down after it.
void Recorder::land_in_order(Flights::iterator flight, const Outcome& outcome) {
  for (auto next = open_.begin(); next != flight;) {
    const auto earlier = next++;
    if (earlier->on.fields() != flight->on.fields()) continue;
    // An evicted node's calls have no outcomes, and so no order.
    const std::optional<Outcome> answer =
        needs_rejoin(outcome.error()) ? earlier->request->wait() : earlier->request->test();
    if (answer) land(earlier, *answer);
  }
  land(flight, outcome);
}

void Recorder::land(Flights::iterator flight, const Outcome& outcome) {
  returned(flight->on, outcome, flight->specimen.describe_buffers(outcome));
  landed_.splice(landed_.end(), open_, flight);
}

void Recorder::look_for_early_writes() {
  for (auto later = open_.begin(); later != open_.end(); ++later) {
    for (auto earlier = open_.begin(); earlier != later; ++earlier) {
      if (earlier->on.fields() != later->on.fields() || !later->specimen.touched()) continue;
      if (!earlier->request->test()) touched(*later, "early");
    }
  }
}

void Recorder::release_buffers() {
  for (const Flight& flight : landed_) {
    if (flight.specimen.touched()) touched(flight, "late");
  }
  landed_.clear();
}

void Recorder::touched(const Flight& flight, std::string_view when) {
  write("touched", fmt::format("comm={} seq={} when={}", flight.on.name, flight.sequence, when));
}

}  // namespace gridcast::faults
