// usage: feeds_back CASE. Each timestep reads the last one's sum from a shared result, and rank 1
// dies once, in step 6. It prints the last sum after its last save.
//
//   early       the result is opened before the first restore
//   late        it is opened in the first timestep after each restore
//   replayed    as `early`, in replayable timesteps
//   requests    as `early`, with start_save()
//   spare       as `requests`, with a result that is closed and one that is opened but not written
//   stop        as `early`, but the job stops at step 6 instead
//   unwritten   a save comes while a request has yet to write the result
//   overlap     two parts of the state overlap
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

bool is_first_time() { return !std::filesystem::exists("struck") && std::ofstream("struck"); }

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string which = arguments[1];
  gridcast::Communicator world = gridcast::join();
  gridcast::SharedResult<long> total;
  if (which != "late") total = world.shared_result<long>("total", 1);
  gridcast::SharedResult<long> unused;
  if (which == "spare") unused = world.shared_result<long>("unused", 100);
  long step = 0;
  std::array<long, 1> heat{};
  gridcast::RankState state{{"step", step}, {"heat", heat}};
  if (which == "overlap") state.parts.emplace_back("first", heat[0]);

  const auto begin_timestep = [&] {
    if (which == "spare")
      unused = world.shared_result<long>("unused " + std::to_string(step), step + 1);
    if (which == "requests" || which == "spare")
      return step % 4 == 0 ? world.start_save(state).wait() : world.barrier();
    return which == "replayed" ? world.begin_timestep(state, gridcast::replayable)
                               : world.begin_timestep(state);
  };
  const auto work = [&] {
    gridcast::Outcome outcome;
    if (world.rejoined() || step > 0) std::cout << "goes on from " << step << std::endl;
    if (which == "late") total = {};
    for (; step < 10; ++step) {
      outcome = begin_timestep();
      if (!outcome) return outcome;
      if (total.size() == 0) total = world.shared_result<long>("total", 1);
      if (step == 6 && world.rank() == 1 && is_first_time())
        std::raise(which == "stop" ? SIGUSR1 : SIGKILL);
      heat[0] += total.data()[0] + step;
      if (which == "unwritten") {
        gridcast::Request sum = world.start(
            gridcast::Communicator::typed(gridcast::Collective::allreduce, heat, total));
        outcome = world.save(state);
        return sum.wait() ? outcome : gridcast::Outcome();
      }
      outcome = world.allreduce(heat, total, gridcast::Op::sum);
      if (!outcome) return outcome;
    }
    outcome = world.save(state);
    if (outcome) std::cout << "result " << total.data()[0] << std::endl;
    return outcome;
  };
  const gridcast::Outcome end =
      world.survive([&] { return state; }, [&] { step = 0, heat[0] = world.rank() + 1; }, work);
  if (end.error() == gridcast::Error::stopped) return 75;
  if (end || end.error() == gridcast::Error::moved) return 0;
  std::cerr << end << '\n';
  return 1;
}
