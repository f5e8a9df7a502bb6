! The body of a batch, which a failure leaves at once. batch_bodies.c says why, and when.
module gridcast_bodies
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: batch_body, ran_to_its_end, leave_body, request_opened, request_closed

  abstract interface
    subroutine batch_body()
    end subroutine
  end interface

  type :: boxed_body
    procedure(batch_body), pointer, nopass :: run
  end type

  interface
    logical(c_bool) function c_run_body(comm, run, context) bind(c, name="gridcast_fortran_run_body")
      import
      type(c_ptr), value :: comm, context
      type(c_funptr), value :: run
    end function
    subroutine leave_body(comm) bind(c, name="gridcast_fortran_leave_body")
      import
      type(c_ptr), value :: comm
    end subroutine
    integer(c_int64_t) function request_opened() bind(c, name="gridcast_fortran_request_opened")
      import
    end function
    subroutine request_closed(opened_in) bind(c, name="gridcast_fortran_request_closed")
      import
      integer(c_int64_t), value :: opened_in
    end subroutine
  end interface

contains

  recursive logical function ran_to_its_end(comm, body)
    type(c_ptr), value :: comm
    procedure(batch_body) :: body
    type(boxed_body), target :: box
    box%run => body
    ran_to_its_end = c_run_body(comm, c_funloc(run_boxed), c_loc(box))
  end function

  recursive subroutine run_boxed(address) bind(c, name="gridcast_fortran_run_boxed")
    type(c_ptr), value :: address
    type(boxed_body), pointer :: box
    call c_f_pointer(address, box)
    call box%run()
  end subroutine
end module
