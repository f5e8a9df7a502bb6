! The body of a batch, which a failure leaves at once. batch_bodies.c says why, and when.
module gridcast_bodies
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: batch_body, status_of_batch, leave_failure_to_batch, leave_failed_body

  abstract interface
    subroutine batch_body()
    end subroutine
  end interface

  type :: boxed_body
    procedure(batch_body), pointer, nopass :: run
  end type

  interface
    integer(c_int) function c_run_body(comm, run, context) bind(c, name="gridcast_fortran_run_body")
      import
      type(c_ptr), value :: comm, context
      type(c_funptr), value :: run
    end function
    integer(c_int) function leave_failure_to_batch() &
      bind(c, name="gridcast_leave_failure_to_batch")
      import
    end function
    subroutine leave_failed_body() bind(c, name="gridcast_fortran_leave_failed_body")
    end subroutine
  end interface

contains

  recursive integer(c_int) function status_of_batch(comm, body)
    type(c_ptr), value :: comm
    procedure(batch_body) :: body
    type(boxed_body), target :: box
    box%run => body
    status_of_batch = c_run_body(comm, c_funloc(run_boxed), c_loc(box))
  end function

  recursive subroutine run_boxed(address) bind(c, name="gridcast_fortran_run_boxed")
    type(c_ptr), value :: address
    type(boxed_body), pointer :: box
    call c_f_pointer(address, box)
    call box%run()
  end subroutine
end module
