! The endings of a Fortran program. script.h has the story, and tools/careless-campaign the arguments.
module endings
  use, intrinsic :: iso_c_binding
  use gridcast
  implicit none

  type, bind(c) :: script_type
    integer(c_int) :: victim, last_timestep, timesteps, count, status, delay
  end type

  ! As if a long time passed between the freeing of an array and the request's turn.
  type :: slowly_freed
    integer(c_int64_t), allocatable :: values(:)
  contains
    final :: destroy_values
  end type

  interface
    type(script_type) function script_begin(seed, rank, size, rejoined) bind(c)
      import
      integer(c_int), value :: seed, rank, size, rejoined
    end function
    subroutine script_say(line) bind(c)
      character :: line(*)
    end subroutine
    subroutine script_fill(buffer) bind(c)
      import
      integer(c_int64_t) :: buffer(*)
    end subroutine
    subroutine script_judge(buffer, members, count) bind(c)
      import
      integer(c_int64_t) :: buffer(*)
      integer(c_int) :: members(*)
      integer(c_int), value :: count
    end subroutine
    integer(c_int) function script_ends_now(timestep) bind(c)
      import
      integer(c_int), value :: timestep
    end function
    subroutine script_destroy(buffer) bind(c)
      import
      integer(c_int64_t) :: buffer(*)
    end subroutine
    subroutine script_dawdle() bind(c)
    end subroutine
    subroutine script_finish() bind(c)
    end subroutine
    subroutine usleep(microseconds) bind(c)
      integer, value :: microseconds
    end subroutine
    subroutine ualarm(microseconds, interval) bind(c)
      integer, value :: microseconds, interval
    end subroutine
    subroutine atexit(handler) bind(c)
      import
      type(c_funptr), value :: handler
    end subroutine
    subroutine pthread_create(thread, attributes, body, argument) bind(c)
      import
      type(c_ptr) :: thread
      type(c_ptr), value :: attributes, argument
      type(c_funptr), value :: body
    end subroutine
  end interface

  character(32) :: way, storage
  type(script_type) :: script
  type(gridcast_comm) :: world
  type(gridcast_request) :: saved_request
  integer(c_int64_t), allocatable, target :: field(:)

contains

  logical function has(word)
    character(*), intent(in) :: word
    has = index(way, word) > 0
  end function

  ! False once this rank is out of the job.
  logical function summed(buffer)
    integer(c_int64_t), intent(inout) :: buffer(:)
    type(gridcast_outcome) :: outcome
    call script_dawdle()
    call world%allreduce(buffer(:script%count), buffer(script%count + 1:), gridcast_sum, outcome)
    if (outcome%ok()) call script_judge(buffer, outcome%members, size(outcome%members))
    summed = all(outcome%status /= [gridcast_evicted, gridcast_isolated])
  end function

  subroutine start_sum(buffer, request)
    integer(c_int64_t), intent(inout), target :: buffer(:)
    type(gridcast_request), intent(out) :: request
    call script_fill(buffer)
    call world%start(gridcast_allreduce, request, gridcast_buffer(buffer(:script%count)), &
                     gridcast_buffer(buffer(script%count + 1:)), zero_copy=storage == "static")
  end subroutine

  subroutine destroy() bind(c)
    call script_destroy(field)
  end subroutine

  subroutine destroy_values(array)
    type(slowly_freed), intent(inout) :: array
    if (allocated(array%values)) call script_destroy(array%values)
  end subroutine

  subroutine last_sum() bind(c)
    if (summed(field)) return
  end subroutine

  subroutine start_at_exit() bind(c)
    call start_sum(field, saved_request)
  end subroutine

  subroutine quit() bind(c)
    if (has("error_stop")) error stop 3
    stop script%status
  end subroutine

  subroutine watch() bind(c)
    call usleep(script%delay)
    call quit()
  end subroutine

  ! gfortran frees the first of these arrays after it finalises the request, and the others before.
  subroutine end_with_a_request_open()
    integer(c_int64_t), allocatable, target :: freed_late(:)
    type(gridcast_request) :: request
    integer(c_int64_t), allocatable, target :: soon_freed(:)
    type(slowly_freed), target :: slow
    if (storage == "local_freed_slowly") then
      allocate (slow%values(2*script%count))
      call start_sum(slow%values, request)
    end if
    allocate (freed_late(2*script%count), soon_freed(2*script%count))
    if (storage == "static") call start_sum(field, request)
    if (storage == "local") call start_sum(freed_late, request)
    if (storage == "local_freed_first") call start_sum(soon_freed, request)
    if (has("return")) return
    if (has("start_again")) call start_sum(field, request)
    call atexit(c_funloc(destroy))  ! Newer than the call.
    call quit()
  end subroutine

  ! What the next routine does with the memory that the last one has freed.
  subroutine reuse_memory()
    integer(c_int64_t), allocatable :: one(:), other(:)
    allocate (one(2*script%count), other(2*script%count))
    call script_destroy(one)
    call script_destroy(other)
  end subroutine

  ! Returns whether the program is to run off its end.
  logical function ends()
    type(c_ptr) :: watchdog
    ends = .false.
    if (has("watchdog")) then
      call pthread_create(watchdog, c_null_ptr, c_funloc(watch), c_null_ptr)
    else if (has("signal")) then
      call signal(14, quit)
      call ualarm(script%delay, 0)
    else if (has("exit_handler")) then
      call atexit(c_funloc(start_at_exit))
      call quit()
    else if (has("end_program")) then
      call start_sum(field, saved_request)
      ends = .true.
    else
      call end_with_a_request_open()
      call reuse_memory()
      ends = .true.
    end if
  end function
end module

program ending
  use endings
  implicit none
  type(gridcast_outcome) :: joined
  character(32) :: text
  integer :: seed

  call get_command_argument(1, way)
  call get_command_argument(2, storage)
  call get_command_argument(3, text)
  read (text, *) seed
  call gridcast_join(world, joined)
  if (.not. joined%ok()) then
    call script_say("quits.not_admitted"//c_null_char)
    stop 3
  end if
  script = script_begin(seed, world%rank(), world%size(), merge(1, 0, world%rejoined()))
  allocate (field(2*script%count))
  call script_fill(field)
  call atexit(c_funloc(destroy))
  job: block
    do while (world%successes() < script%timesteps)
      if (.not. has("last_call")) then
        if (script_ends_now(int(world%successes())) /= 0) then
          if (ends()) exit job
        end if
      end if
      if (.not. summed(field)) exit
    end do
    call script_finish()
    if (has("last_call")) call atexit(c_funloc(last_sum))
  end block job
end program
