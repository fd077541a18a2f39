! The functions of livesteer.h. An optional argument that is absent is a null pointer.
interface
  pure type(c_ptr) function c_error() bind(c, name="livesteer_error")
    import
  end function
  pure integer(c_size_t) function c_length(text) bind(c, name="strlen")
    import
    type(c_ptr), value :: text
  end function
  integer(c_int) function c_attach(comm, data_bytes, post, resume, resume_bytes, options) &
      bind(c, name="livesteer_attach_copying")
    import
    type(livesteer_comm), intent(in), optional :: comm
    integer(c_int8_t), intent(in), optional :: resume(*)
    integer(c_size_t), value :: data_bytes, resume_bytes
    type(c_funptr), value :: post
    character(kind=c_char), intent(in) :: options(*)
  end function
  integer(c_int) function c_close() bind(c, name="livesteer_close")
    import
  end function
  integer(c_int) function c_fail(message) bind(c, name="livesteer_fail")
    import
    character(kind=c_char), intent(in) :: message(*)
  end function
  integer(c_int) function c_checkpoint(bytes, count) bind(c, name="livesteer_checkpoint")
    import
    type(c_ptr), intent(out) :: bytes
    integer(c_size_t), intent(out) :: count
  end function
  integer(c_int) function c_checkpoint_together(bytes, count) bind(c, name="livesteer_checkpoint_together")
    import
    type(c_ptr), intent(out) :: bytes
    integer(c_size_t), intent(out) :: count
  end function
  integer(c_int) function c_saved(path) bind(c, name="livesteer_saved")
    import
    character(kind=c_char), intent(in) :: path(*)
  end function
  integer(c_int) function c_progress(step, index) bind(c, name="livesteer_progress")
    import
    integer(int64), intent(out), optional :: step, index
  end function
  integer(c_int) function c_end_step(step, time, last, propose, data, values, count) bind(c, name="livesteer_end_step")
    import
    integer(int64), value :: step
    real(dp), value :: time
    logical(c_bool), value :: last
    type(c_funptr), value :: propose
    type(c_ptr), value :: data, values
    integer(c_size_t), value :: count
  end function
  integer(c_int) function c_on_access(update, data) bind(c, name="livesteer_on_access")
    import
    type(c_funptr), value :: update
    type(c_ptr), value :: data
  end function
  integer(c_int) function c_agree(value) bind(c, name="livesteer_agree")
    import
    real(dp), intent(inout) :: value
  end function
  logical(c_bool) function c_looking() bind(c, name="livesteer_looking")
    import
  end function
  integer(c_int) function c_apply(step, time) bind(c, name="livesteer_apply")
    import
    integer(int64), value :: step
    real(dp), value :: time
  end function
  integer(c_int) function c_apply_last(step, time) bind(c, name="livesteer_apply_last")
    import
    integer(int64), value :: step
    real(dp), value :: time
  end function
  logical(c_bool) function c_caused(effect) bind(c, name="livesteer_caused")
    import
    character(kind=c_char), intent(in) :: effect(*)
  end function
  integer(c_int) function c_publish(step, time) bind(c, name="livesteer_publish")
    import
    integer(int64), value :: step
    real(dp), value :: time
  end function
  integer(c_int) function c_mesh(name, dim, domain, cells, levels, ratios, ghosts, fields, options) &
    bind(c, name="livesteer_mesh")
    import
    character(kind=c_char), intent(in) :: name(*), fields(*), options(*)
    integer(c_int), value :: dim, levels, ghosts
    real(dp), intent(in) :: domain(*)
    integer(c_int), intent(in) :: cells(*), ratios(*)
  end function
  integer(c_int) function c_rectilinear(name, dim, cells, coordset, centres, fields, options) &
    bind(c, name="livesteer_rectilinear")
    import
    character(kind=c_char), intent(in) :: name(*), fields(*), options(*)
    integer(c_int), value :: dim
    integer(c_int), intent(in) :: cells(*)
    real(dp), intent(in) :: coordset(*)
    real(dp), intent(in), optional :: centres(*)
  end function
  integer(c_int) function c_set_layout(mesh, count, dim, level, lo, hi) bind(c, name="livesteer_set_layout")
    import
    character(kind=c_char), intent(in) :: mesh(*)
    integer(c_size_t), value :: count
    integer(c_int), value :: dim
    integer(c_int), intent(in) :: level(*), lo(*), hi(*)
  end function
  integer(c_int) function c_set_bounds(mesh, field, count, high, low) bind(c, name="livesteer_set_bounds")
    import
    character(kind=c_char), intent(in) :: mesh(*), field(*)
    integer(c_size_t), value :: count
    real(dp), intent(in), optional :: high(*), low(*)
  end function
  integer(c_int) function c_unstructured(name, dim, domain, fields, options) bind(c, name="livesteer_unstructured")
    import
    character(kind=c_char), intent(in) :: name(*), fields(*), options(*)
    integer(c_int), value :: dim
    real(dp), intent(in) :: domain(*)
  end function
  integer(c_int) function c_set_topology(mesh, vertices, coordset, cells, corners, connectivity, origin, ghost, &
                                         vertex_ghost) bind(c, name="livesteer_set_topology")
    import
    character(kind=c_char), intent(in) :: mesh(*)
    integer(c_size_t), value :: vertices, cells
    real(dp), intent(in) :: coordset(*)
    integer(c_int), value :: corners, origin
    integer(c_int), intent(in) :: connectivity(*)
    logical(c_bool), intent(in), optional :: ghost(*), vertex_ghost(*)
  end function
  integer(c_int) function c_points(name, dim, domain, fields, options) bind(c, name="livesteer_points")
    import
    character(kind=c_char), intent(in) :: name(*), fields(*), options(*)
    integer(c_int), value :: dim
    real(dp), intent(in) :: domain(*)
  end function
  integer(c_int) function c_set_rows(points, count, dim, ids, positions, ghost) bind(c, name="livesteer_set_rows")
    import
    character(kind=c_char), intent(in) :: points(*)
    integer(c_size_t), value :: count
    integer(c_int), value :: dim
    integer(int64), intent(in), optional :: ids(*)
    real(dp), intent(in) :: positions(*)
    logical(c_bool), intent(in), optional :: ghost(*)
  end function
  integer(c_int) function c_parameters(name, params, count, defaults, options) bind(c, name="livesteer_parameters")
    import
    character(kind=c_char), intent(in) :: name(*), params(*), options(*)
    integer(c_size_t), value :: count
    real(dp), intent(in) :: defaults(*)
  end function
  integer(c_int) function c_view(object, name, path) bind(c, name="livesteer_view")
    import
    character(kind=c_char), intent(in) :: object(*), name(*), path(*)
  end function
  integer(c_int) function c_delete(object) bind(c, name="livesteer_delete")
    import
    character(kind=c_char), intent(in) :: object(*)
  end function
  subroutine c_leave_callback() bind(c, name="livesteer_leave_callback")
  end subroutine
  integer(c_int) function c_binder(object, binder, data) bind(c, name="livesteer_binder")
    import
    character(kind=c_char), intent(in) :: object(*)
    type(c_funptr), value :: binder
    type(c_ptr), value :: data
  end function
  integer(c_int) function c_bind_strided(object, field, patch, type, data, axes, shape, strides) &
    bind(c, name="livesteer_bind_strided")
    import
    character(kind=c_char), intent(in) :: object(*), field(*)
    integer(c_int), value :: patch, type, axes
    type(c_ptr), value :: data
    integer(int64), intent(in) :: shape(*), strides(*)
  end function
  integer(c_int) function c_edit(object, field) bind(c, name="livesteer_edit")
    import
    character(kind=c_char), intent(in) :: object(*), field(*)
  end function
  integer(c_int) function c_allocate(type, count, data) bind(c, name="livesteer_allocate")
    import
    integer(c_int), value :: type
    integer(c_size_t), value :: count
    type(c_ptr), intent(out) :: data
  end function
  integer(c_int) function c_writing(data) bind(c, name="livesteer_writing")
    import
    type(c_ptr), value :: data
  end function
  integer(c_int) function c_release(data) bind(c, name="livesteer_release")
    import
    type(c_ptr), value :: data
  end function
  integer(c_int) function c_command(object, name, params, options, handler, check, data) &
    bind(c, name="livesteer_command")
    import
    character(kind=c_char), intent(in) :: object(*), name(*), params(*), options(*)
    type(c_funptr), value :: handler, check
    type(c_ptr), value :: data
  end function
  integer(c_int) function c_request(object, name, params, options, check, data) bind(c, name="livesteer_request")
    import
    character(kind=c_char), intent(in) :: object(*), name(*), params(*), options(*)
    type(c_funptr), value :: check
    type(c_ptr), value :: data
  end function
  logical(c_bool) function c_next_request(object, name) bind(c, name="livesteer_next_request")
    import
    character(kind=c_char), intent(in) :: object(*), name(*)
  end function
  integer(c_int) function c_react(effect, reaction, data) bind(c, name="livesteer_react")
    import
    character(kind=c_char), intent(in) :: effect(*)
    type(c_funptr), value :: reaction
    type(c_ptr), value :: data
  end function
  integer(c_int) function c_reaction_cost(effect, cost_s) bind(c, name="livesteer_reaction_cost")
    import
    character(kind=c_char), intent(in) :: effect(*)
    real(c_double), value :: cost_s
  end function
  logical(c_bool) function c_wanted(object, field) bind(c, name="livesteer_wanted")
    import
    character(kind=c_char), intent(in) :: object(*), field(*)
  end function
  logical(c_bool) function c_given(owner, name) bind(c, name="livesteer_given")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
  end function
  integer(c_int) function c_get(owner, name, value) bind(c, name="livesteer_get")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    real(dp), intent(out) :: value
  end function
  integer(c_int) function c_get_float(owner, name, value) bind(c, name="livesteer_get_float")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    real(c_float), intent(out) :: value
  end function
  integer(c_int) function c_get_int32(owner, name, value) bind(c, name="livesteer_get_int32")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    integer(c_int32_t), intent(out) :: value
  end function
  integer(c_int) function c_get_int(owner, name, value) bind(c, name="livesteer_get_int")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    integer(int64), intent(out) :: value
  end function
  integer(c_int) function c_get_text(owner, name, text, capacity) bind(c, name="livesteer_get_text")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    character(kind=c_char), intent(out) :: text(*)
    integer(c_size_t), value :: capacity
  end function
  integer(c_int) function c_get_array(owner, name, values, capacity, count) bind(c, name="livesteer_get_array")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    real(dp), intent(out), optional :: values(*)
    integer(c_size_t), value :: capacity
    integer(c_size_t), intent(out) :: count
  end function
  integer(c_int) function c_contains(owner, name, dim, count, positions, inside) bind(c, name="livesteer_contains")
    import
    character(kind=c_char), intent(in) :: owner(*), name(*)
    integer(c_int), value :: dim
    integer(c_size_t), value :: count
    real(dp), intent(in) :: positions(*)
    logical(c_bool), intent(out) :: inside(*)
  end function
  integer(c_int) function c_set(parameters, name, value) bind(c, name="livesteer_set")
    import
    character(kind=c_char), intent(in) :: parameters(*), name(*)
    real(dp), value :: value
  end function
end interface
