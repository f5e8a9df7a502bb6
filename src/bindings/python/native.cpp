// gridcast._native: the C++ API as it is. The package beside it makes it Python's.
//
// Arrays come through Python's buffer protocol alone. pybind11/numpy.h reads NumPy's private
// structures, which change between its releases.
#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "../c/fortran_access.hpp"
#include "gridcast/compared_run.hpp"
#include "gridcast/expect_exit.hpp"
#include "gridcast/gridcast.hpp"
#include "gridcast/stored_checkpoint.hpp"
#include "gridcast/wait_alone.hpp"
#include "gridcast/within_node.hpp"

namespace gridcast::python {
namespace {

namespace py = pybind11;

// Once the interpreter is ending, Python ends any daemon thread that asks for the GIL back, by
// unwinding it. Out of py::gil_scoped_release's destructor that would abort the process, so this
// parks the thread instead, as Python itself does from 3.14.
class GilReleased {
 public:
  GilReleased() = default;
  GilReleased(const GilReleased&) = delete;
  GilReleased& operator=(const GilReleased&) = delete;
  ~GilReleased() {
    try {
      PyEval_RestoreThread(thread_);
    } catch (...) {
      while (true) ::pause();
    }
  }

 private:
  PyThreadState* thread_ = PyEval_SaveThread();
};
using WithoutGil = py::call_guard<GilReleased>;

// Destroying a Request waits for the node, and the last Communicator for other ranks.
struct DeleteWithoutGil {
  template <class T>
  void operator()(T* object) const {
    const GilReleased release;
    delete object;
  }
};

// The bytes of a C-contiguous object, which stay where they are until this is destroyed.
class BorrowedBytes {
 public:
  explicit BorrowedBytes(const py::object& owner) {
    if (PyObject_GetBuffer(owner.ptr(), view_.get(), PyBUF_SIMPLE) != 0)
      throw py::error_already_set();
  }

  std::span<std::byte> bytes() const {
    return {static_cast<std::byte*>(view_->buf), std::size_t(view_->len)};
  }

 private:
  struct Release {
    void operator()(Py_buffer* view) const {
      PyBuffer_Release(view);
      delete view;
    }
  };
  std::unique_ptr<Py_buffer, Release> view_{new Py_buffer()};  // A view may point into itself.
};

// What the library has allocated, as the base of an array.
template <class Byte>
void define_memory(py::module_& module, const char* name) {
  using Memory = SharedBuffer<Byte>;
  py::class_<Memory, std::unique_ptr<Memory, DeleteWithoutGil>>(module, name, py::buffer_protocol())
      .def_buffer([](const Memory& it) {
        return py::buffer_info(it.data(), static_cast<py::ssize_t>(it.size()));
      });
}

// The arrays outlive the request, which is destroyed first. arrays.py has seen to it that the
// output is writable, or else a shared result.
struct Held {
  BorrowedBytes input;
  BorrowedBytes output;
  std::unique_ptr<Request, DeleteWithoutGil> request;
  bool is_wildcard = false;

  Call call(Collective collective, Type type, std::size_t element_size, Op op, Rank root,
            std::string signature) const {
    return {.collective = collective,
            .input = input.bytes(),
            .output = output.bytes(),
            .type = type,
            .element_size = element_size,
            .op = op,
            .root = root,
            .signature = std::move(signature),
            .zero_copy = true};
  }
};

using Pairs = std::vector<std::pair<Rank, std::size_t>>;

std::vector<PeerCount> peer_counts(const Pairs& pairs) {
  std::vector<PeerCount> all;
  all.reserve(pairs.size());
  for (const auto& [peer, count] : pairs) all.push_back({peer, count});
  return all;
}

Held start(Communicator& communicator, Collective collective, const py::object& input,
           const py::object& output, Type type, std::size_t element_size, Op op, Rank root,
           const std::vector<std::size_t>& counts, std::string refusal, std::string signature,
           const std::string& pattern_name, const Pairs& sends, const Pairs& receives,
           const std::vector<std::size_t>& receive_counts) {
  const Pattern pattern{pattern_name, peer_counts(sends), peer_counts(receives)};
  Held held{BorrowedBytes(input), BorrowedBytes(output), nullptr};
  Call call = held.call(collective, type, element_size, op, root, std::move(signature));
  call.counts = counts;
  call.refusal = std::move(refusal);
  call.pattern_name = pattern.name;
  call.sends = pattern.sends;
  call.receives = pattern.receives;
  call.receive_counts = receive_counts;
  {
    const GilReleased release;
    held.request.reset(new Request(communicator.start(call)));
  }
  return held;
}

Held start_message(Communicator& communicator, Collective what, const py::object& input,
                   const py::object& output, Rank peer, Tag tag, Tag ignored, bool only_probes,
                   const std::string& refusal) {
  Held held{BorrowedBytes(input), BorrowedBytes(output), nullptr};
  const SendCall send{held.input.bytes(), peer, tag, 0, false, /*zero_copy=*/true, refusal};
  const ReceiveCall receive{held.output.bytes(), peer,   {tag, ignored}, only_probes,
                            /*zero_copy=*/true,  refusal};
  {
    const GilReleased release;
    held.request.reset(new Request(what == Collective::send ? communicator.start_send(send)
                                                            : communicator.start_receive(receive)));
  }
  held.is_wildcard = what == Collective::receive && peer == any_rank;
  return held;
}

void run_signal_handlers() {
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

// Python runs signal handlers only when asked, so the wait is cut into slices. A handler may raise.
// It must do so here even after the last slice, or its exception would take the result's place.
template <class WaitFor>
auto wait_in_slices(WaitFor wait_for) {
  constexpr std::chrono::milliseconds kSlice{100};
  const auto wait_without_gil = [&] {
    const GilReleased release;
    return wait_for(kSlice);
  };
  run_signal_handlers();
  while (true) {
    auto result = wait_without_gil();
    run_signal_handlers();
    if (result) return std::move(*result);
  }
}

template <class Result>
void await(const std::future<Result>& result) {
  wait_in_slices([&](auto slice) {
    return result.wait_for(slice) == std::future_status::timeout ? std::nullopt
                                                                 : std::optional(true);
  });
}

Outcome wait(Held& held) {
  const bool is_alone =
      held.is_wildcard && py::module_::import("threading").attr("active_count")().cast<int>() == 1;
  return wait_in_slices([&](auto slice) {
    return is_alone ? wait_alone_for(*held.request, slice) : held.request->wait_for(slice);
  });
}

// The rest of a blocking call, which must have its arrays back before it raises anything. This is
// not written in Python, where a second signal could interrupt the clean-up.
Outcome wait_or_abandon(Held& held) {
  try {
    return wait(held);
  } catch (const py::error_already_set&) {
    const GilReleased release;
    held.request->abandon();
    throw;
  }
}

// A blocking call with no counts, no pattern and no refusal.
Outcome run(Communicator& communicator, Collective collective, const py::object& input,
            const py::object& output, Type type, std::size_t element_size, Op op, Rank root,
            std::string signature) {
  Held held{BorrowedBytes(input), BorrowedBytes(output), nullptr};
  const Call call = held.call(collective, type, element_size, op, root, std::move(signature));
  {
    const GilReleased release;
    if (std::optional<Outcome> met = try_within_node(communicator, call)) return std::move(*met);
    held.request.reset(new Request(communicator.start(call)));
  }
  return wait_or_abandon(held);
}

void define_words(py::module_& module) {
  py::enum_<Collective> collectives(module, "Collective");
  for (int i = 0; i <= int(Collective::receive); ++i) {
    collectives.value(std::string(name(Collective(i))).c_str(), Collective(i));
  }
  py::enum_<Op>(module, "Op")
      .value("sum", Op::sum)
      .value("prod", Op::prod)
      .value("min", Op::min)
      .value("max", Op::max)
      .value("exact", Op::exact);
  py::enum_<Type>(module, "Type")
      .value("byte", Type::byte)
      .value("int32", Type::i32)
      .value("int64", Type::i64)
      .value("uint32", Type::u32)
      .value("uint64", Type::u64)
      .value("float32", Type::f32)
      .value("float64", Type::f64)
      .value("complex64", Type::c64)
      .value("complex128", Type::c128);
  py::class_<Grid>(module, "Grid")
      .def_readonly("rows", &Grid::rows)
      .def_readonly("columns", &Grid::columns)
      .def_readonly("wrap", &Grid::wrap)
      .def_readonly("ranks_per_node", &Grid::ranks_per_node);
  py::class_<Outcome>(module, "Outcome", "How a collective ended: the same on every live rank.")
      .def_property_readonly("error", [](const Outcome& it) { return name(it.error()); })
      .def_property_readonly("collective", [](const Outcome& it) { return name(it.collective()); })
      .def_property_readonly("sequence", &Outcome::sequence)
      .def_property_readonly("members", &Outcome::members)
      .def_property_readonly("left", &Outcome::left)
      .def_property_readonly("came", &Outcome::came)
      .def_property_readonly("culprits", &Outcome::culprits)
      .def_property_readonly("reason", &Outcome::reason)
      .def_property_readonly("algorithm", &Outcome::algorithm)
      .def_property_readonly("provisional", &Outcome::provisional)
      .def_property_readonly("saved", &Outcome::saved)
      .def_property_readonly("peer", &Outcome::peer)
      .def_property_readonly("tag", &Outcome::tag)
      .def_property_readonly("bytes", &Outcome::bytes)
      .def("__bool__", [](const Outcome& it) { return bool(it); })
      .def("__repr__", &Outcome::message);
}

// The program hears of a signal instead, so none of these is logged as overlooked.
void dismiss(const Outcome& outcome) { outcome.error(); }
void dismiss(const Split& split) { dismiss(split.outcome); }
void dismiss(Request request) { dismiss(request.wait()); }

// A split has no request, nor has a restore. So it runs on a thread of its own, while this one
// watches for signals. If no thread is to be had, it is deferred, and runs here in get().
template <class Run>
auto run_or_abandon(Communicator& communicator, Run run) {
  auto made = std::async(std::launch::async | std::launch::deferred, run);
  try {
    await(made);
  } catch (const py::error_already_set&) {
    const GilReleased release;
    communicator.abandon();
    dismiss(made.get());
    throw;
  }
  // Letting go of the GIL would leave time for another signal.
  if (made.wait_for(std::chrono::seconds()) == std::future_status::ready) return made.get();
  const GilReleased release;
  return made.get();
}

thread_local std::weak_ptr<Batch> outermost_batch_of_thread;

// A call belongs to the batch that its thread has open, which the thread that runs it has not.
template <class Run>
auto run_as_own(Communicator& communicator, Run run) {
  if (const std::shared_ptr<Batch> batch = outermost_batch_of_thread.lock()) {
    const GilReleased release;
    try {
      batch->claim(communicator);
    } catch (const std::invalid_argument&) {  // NOLINT(bugprone-empty-catch)
      // The call is another batch's, or another job's.
    }
  }
  return run_or_abandon(communicator, run);
}

template <class... Arguments>
auto as_pair(Split (Communicator::*method)(Arguments...)) {
  return [method](Communicator& communicator, Arguments... arguments) {
    Split split = run_as_own(communicator, [&] { return (communicator.*method)(arguments...); });
    return std::pair(std::move(split.outcome), std::move(split.communicator));
  };
}

// The two ends of a `with`. Were they written in Python, a signal's handler could raise at any line
// of them, and leave the batch open, or ended with an outcome that the program never gets.
struct BatchScope {
  using Access = client::FortranAccess;

  // Only some ranks may have the failure of a call outside the batch. So a change of members
  // becomes the batch's, and any other failure gives way to the batch's own.
  std::optional<Outcome> failure_to_pass_on(const py::object& error) const {
    if (!open || !py::isinstance(error, failure)) return std::nullopt;
    const py::object its_outcome = py::getattr(error, "outcome", py::none());
    if (!py::isinstance<Outcome>(its_outcome)) return std::nullopt;
    const auto cause = its_outcome.cast<Outcome>();
    const bool is_anothers =
        !Access::is_failed_by(*open, cause) && Access::can_pass_on(*open, cause);
    return is_anothers ? std::optional(cause) : std::nullopt;
  }

  void begin() {
    auto& native = communicator.cast<Communicator&>();
    outcome = py::none();
    std::unique_ptr<Batch, DeleteWithoutGil> begun;  // A claim that raises abandons it.
    {
      const GilReleased release;
      begun.reset(new Batch(native.begin_batch()));
    }
    for (const py::handle other : claimed) {
      const py::object held = other.attr("_handle")();
      const auto& its_native = held.cast<Communicator&>();
      const GilReleased release;
      begun->claim(its_native);
    }
    open = std::move(begun);
    if (outermost_batch_of_thread.expired()) outermost_batch_of_thread = open;
  }

  void end(const py::object& /*kind*/, const py::object& error, const py::object& /*traceback*/) {
    const std::optional<Outcome> cause = failure_to_pass_on(error);
    const bool is_change = cause && cause->error() == Error::membership_changed;
    if (is_change) {
      const GilReleased release;
      Access::drop_for(*open, *cause);
    }
    if (is_change || (!error.is_none() && !cause)) return open.reset();
    if (!open) throw std::invalid_argument("this batch is not open");
    auto& native = communicator.cast<Communicator&>();
    const std::shared_ptr<Batch> batch = std::move(open);
    try {
      const Outcome ended = run_or_abandon(native, [&] {
        return cause ? Access::abandon_for(std::move(*batch), *cause) : batch->end();
      });
      if (cause && ended.error() == Error::refused) return;  // The cause says more.
      outcome = ended ? py::cast(ended) : successful(ended);
    } catch (const std::exception& raised) {
      const auto* const pythons = dynamic_cast<const py::error_already_set*>(&raised);
      if (pythons != nullptr && pythons->matches(failure)) throw;
      const GilReleased release;
      native.abandon();
      throw;
    }
  }

  py::object communicator;
  py::tuple claimed;
  py::object successful;  // These two are those of failures.py.
  py::object failure;
  py::object outcome = py::none();
  std::shared_ptr<Batch> open = nullptr;
};

using NamedArrays = std::vector<std::pair<std::string, py::object>>;

struct BorrowedState {
  BorrowedState(const NamedArrays& arrays, const std::string& refusal) {
    state.refusal = refusal;
    for (const auto& [name, array] : arrays)
      state.parts.emplace_back(name, borrowed.emplace_back(array).bytes());
  }

  std::vector<BorrowedBytes> borrowed;
  RankState state;
};

auto with_state(Outcome (Communicator::*method)(const RankState&)) {
  return [method](Communicator& world, const NamedArrays& arrays, const std::string& refusal) {
    const BorrowedState held(arrays, refusal);
    return run_as_own(world, [&] { return (world.*method)(held.state); });
  };
}

auto without_state(Outcome (Communicator::*method)()) {
  return [method](Communicator& world) {
    return run_as_own(world, [&] { return (world.*method)(); });
  };
}

Outcome begin_timestep(Communicator& world, const NamedArrays& arrays, const std::string& refusal,
                       bool is_replayable) {
  const BorrowedState held(arrays, refusal);
  // No thread can destroy arrays that are held, so they are read only if a save is due.
  world.set_zero_copy(true);
  const auto copy_again = [](Communicator* it) { it->set_zero_copy(false); };
  const std::unique_ptr<Communicator, decltype(copy_again)> until_return(&world, copy_again);
  return run_as_own(world, [&] {
    return world.begin_timestep(held.state, is_replayable ? replayable : Timestep::ordinary);
  });
}

Held start_save(Communicator& world, const NamedArrays& arrays, const std::string& refusal) {
  const BorrowedState read(arrays, refusal);
  Held held{BorrowedBytes(py::bytes()), BorrowedBytes(py::bytes()), nullptr};
  // It may wait for an earlier request, and on disk for all ranks.
  held.request.reset(new Request(run_as_own(world, [&] { return world.start_save(read.state); })));
  return held;
}

// Nothing can cancel join() or rejoin(). So each runs on a thread that outlives an interrupted
// wait. If no thread is to be had, it runs here.
std::future<Communicator> begin_joining(std::function<Communicator()> join) {
  const auto task = std::make_shared<std::packaged_task<Communicator()>>(std::move(join));
  std::future<Communicator> world = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    const GilReleased release;
    (*task)();
  }
  return world;
}

// Python's own way out, which flushes its files and runs `finally`.
struct SpareExit : py::builtin_exception {
  SpareExit() : builtin_exception("the job has ended without needing this spare") {}
  void set_error() const override { PyErr_SetNone(PyExc_SystemExit); }
};

// An interrupted join() goes on, and holds the rank's sockets. So the next one takes it up.
Communicator join_or_resume(const std::map<std::string, std::string>& settings) {
  struct Joining {
    pid_t process;
    std::map<std::string, std::string> settings;
    std::future<Communicator> world;
  };
  static Joining* interrupted = nullptr;  // The GIL guards it.
  Joining* earlier = std::exchange(interrupted, nullptr);
  std::unique_ptr<Joining, DeleteWithoutGil> joining(
      earlier != nullptr && earlier->process == ::getpid() ? earlier : nullptr);
  try {
    if (joining) {
      await(joining->world);
      try {
        if (joining->settings == settings) return joining->world.get();
      } catch (const JoinError&) {  // NOLINT(bugprone-empty-catch): this one may fare better.
      }
    }
    joining.reset(new Joining{::getpid(), settings, {}});
    joining->world = begin_joining([settings] {
      return join({.settings = settings, .if_not_needed = [] { throw SpareExit(); }});
    });
    await(joining->world);
  } catch (const py::error_already_set&) {
    interrupted = joining.release();
    throw;
  }
  return joining->world.get();
}

Communicator rejoin(const Communicator& communicator) {
  // The task lets go of its copy at once, or the rank could not leave until that thread had ended.
  auto world = begin_joining([copy = std::optional(communicator)]() mutable {
    return std::exchange(copy, std::nullopt).value().rejoin();
  });
  await(world);
  return world.get();
}

// Nothing can cancel the world's leave() either.
void leave(const Communicator& communicator) {
  auto left = begin_joining([copy = communicator]() mutable {
    copy.leave();
    return std::move(copy);
  });
  await(left);
  left.get();
}

// Destroys a communicator as a C++ exception would, which makes the rank's end a death.
void unwind(Communicator& communicator) {
  struct PythonException {};
  try {
    const Communicator last = std::move(communicator);
    throw PythonException();
  } catch (const PythonException&) {  // NOLINT(bugprone-empty-catch): Python has its own.
  }
}

void define_communicator(py::module_& module) {
  py::class_<Communicator, std::unique_ptr<Communicator, DeleteWithoutGil>>(module, "Communicator")
      .def("copy", [](const Communicator& it) { return it; })
      .def("unwind", unwind, WithoutGil())
      .def("rank", &Communicator::rank)
      .def("size", &Communicator::size)
      .def("members", &Communicator::members)
      .def("name", &Communicator::name)
      .def("grid", &Communicator::grid)
      .def("position",
           [](const Communicator& it, Rank rank) {
             return std::pair(it.position(rank).row, it.position(rank).column);
           })
      .def("world_rank", &Communicator::world_rank)
      .def("allocate", &Communicator::allocate<std::uint8_t>, WithoutGil())
      .def("shared_result", &Communicator::shared_result<std::uint8_t>, WithoutGil())
      .def("start", start)
      .def("run", run)
      .def("start_message", start_message)
      .def("split", as_pair(&Communicator::split))
      .def("split_rows", as_pair(&Communicator::split_rows))
      .def("split_columns", as_pair(&Communicator::split_columns))
      .def("duplicate", as_pair(&Communicator::duplicate))
      .def("save", with_state(&Communicator::save))
      .def("start_save", start_save)
      .def("begin_timestep", begin_timestep, py::arg(), py::arg(), py::arg() = false)
      .def("restore", with_state(&Communicator::restore))
      .def("start_over", with_state(&Communicator::start_over))
      .def("flush", without_state(&Communicator::flush))
      .def("finish", without_state(&Communicator::finish))
      .def("stopped", &Communicator::stopped)
      .def("set_deadline", &Communicator::set_deadline)
      .def("abandon", &Communicator::abandon, WithoutGil())
      .def("rejoin", rejoin)
      .def("leave", leave)
      .def("rejoined", &Communicator::rejoined)
      .def("reopen", &Communicator::reopen)
      .def("next_sequence", &Communicator::next_sequence)
      .def("successes", &Communicator::successes);
}

void define_stored_checkpoint(py::module_& module) {
  py::class_<StoredCheckpoint>(module, "StoredCheckpoint")
      .def(py::init(&StoredCheckpoint::among))
      .def("name", &StoredCheckpoint::name)
      .def("ranks", &StoredCheckpoint::ranks)
      .def("parts",
           [](const StoredCheckpoint& it, Rank rank) {
             py::list all;
             for (const StoredCheckpoint::Part& part : it.parts(rank))
               all.append(py::make_tuple(py::bytes(part.name), part.bytes, part.type, part.shape));
             return all;
           })
      .def("read", [](const StoredCheckpoint& it, Rank rank, const NamedArrays& arrays,
                      const std::string& refusal) {
        const BorrowedState held(arrays, refusal);
        const GilReleased release;
        it.read(rank, held.state);
      });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  define_stored_checkpoint(module);
  define_words(module);
  py::class_<BatchScope>(module, "BatchScope")
      .def(py::init<py::object, py::tuple, py::object, py::object>())
      .def_readonly("outcome", &BatchScope::outcome, "None until the batch has succeeded.")
      .def("__enter__",
           [](const py::object& self) { return self.cast<BatchScope&>().begin(), self; })
      .def("__exit__", &BatchScope::end);
  define_memory<std::uint8_t>(module, "SharedBuffer");
  define_memory<const std::uint8_t>(module, "SharedResult");
  define_communicator(module);
  py::class_<Held>(module, "Request")
      .def("sequence", [](Held& it) { return it.request->sequence(); })
      .def(
          "cancel", [](Held& it) { return it.request->cancel(); }, WithoutGil())
      .def(
          "is_of_ended_life",
          [](Held& it) { return client::FortranAccess::is_of_ended_life(*it.request); },
          WithoutGil())
      .def("wait", wait)
      .def("wait_or_abandon", wait_or_abandon)
      .def(
          "test", [](Held& it) { return it.request->test(); }, WithoutGil());
  py::register_exception<JoinError>(module, "JoinError");
  module.def("compared_run", [](const std::map<std::string, std::string>& settings) {
    return compared_run({.settings = settings});
  });
  module.def("note_module", &note_module);
  py::module_::import("atexit").attr("register")(py::cpp_function(&expect_exit));
  module.def("abort", &gridcast::abort);
  module.def("join", join_or_resume);
}

}  // namespace gridcast::python
