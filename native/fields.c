/* Finds a patch's cells in the simulation's arrays. An array is opened when a question first needs it, and closed
 * with the batch, so that nothing here keeps a solver's memory alive.
 *
 * It uses these members of a MeshPieces: `table`, `derived`, `storages`, `bounds`, `memo` and `summarise`.
 */
#include "kernels.h"

typedef enum { UNOPENED, STACKED, LISTED, FLAT, REMOTE } Form;

/* One rank's arrays of one field. */
typedef struct {
    Form form;
    Array array; /* if they are listed, that of the patch last opened */
    Array starts, bounds[2];
    PyObject *given;
    bool unbounded[2];
    int64_t alike_rows; /* of a stack that is known to fit every patch, whose first row has the cells `alike` */
    Cells alike;
} Storage;

struct Field {
    Field *next;
    Mesh *mesh;
    PyObject *name;   /* text, or the bytes of a client's program */
    PyObject *packed; /* the bytes of `program`, or NULL */
    Program program;
    int stagger; /* of a stored field, as in Cells */
    int64_t ghosts[3];
    PyObject *derive, *inputs; /* a function and a tuple of names, or NULL */
    PyObject *storages, *bounds[2], *memos[3];
    Storage parts[];
};

static Field *field_called(Mesh *mesh, PyObject *name);

/* Its inputs are never expressions themselves. */
static int open_program(Mesh *mesh, Program *program, PyObject *packed) {
    if (program_open(program, PyBytes_AS_STRING(packed), PyBytes_GET_SIZE(packed), &mesh->scratch)) return -1;
    for (Input *input = program->inputs; input < program->inputs + program->head.inputs; input++) {
        PyObject *name = PyUnicode_FromStringAndSize(input->name, input->name_size);
        input->field = name ? field_called(mesh, name) : NULL;
        Py_XDECREF(name);
        if (!input->field) return -1;
        if (input->field->packed || (input->field->derive && input->kind != F8)) return malformed();
    }
    return 0;
}

static PyObject *recipe_of(Mesh *mesh, PyObject *name) {
    if (PyBytes_Check(name)) return Py_NewRef(name);
    PyObject *derived = attribute(mesh->pieces, NAME("derived"));
    PyObject *recipe = derived ? PyObject_GetItem(derived, name) : NULL;
    Py_XDECREF(derived);
    return recipe;
}

static Field *new_field(Mesh *mesh, PyObject *name) {
    size_t size = sizeof(Field) + mesh->table->parts * sizeof(Storage);
    Field *field = scratch_take(&mesh->scratch, 1, size);
    PyObject *recipe = field ? recipe_of(mesh, name) : NULL, *derive = NULL, *inputs = NULL;
    if (!recipe) return NULL;
    memset(field, 0, size);
    PyObject *packed = PyBytes_Check(recipe) ? recipe : NULL;
    bool stored = PyTuple_Check(recipe) && PyTuple_GET_SIZE(recipe) && PyLong_Check(PyTuple_GET_ITEM(recipe, 0));
    bool known = packed   ? !open_program(mesh, &field->program, packed)
                 : stored ? PyArg_ParseTuple(recipe, "iO&", &field->stagger, by_axis, field->ghosts)
                          : PyArg_ParseTuple(recipe, "OO!", &derive, &PyTuple_Type, &inputs);
    field->stagger &= (1 << mesh->table->grid->dim) - 1;
    if (known) {
        field->next = mesh->fields, field->mesh = mesh, field->name = Py_NewRef(name);
        field->packed = Py_XNewRef(packed), field->derive = Py_XNewRef(derive), field->inputs = Py_XNewRef(inputs);
        mesh->fields = field;
    }
    Py_DECREF(recipe);
    return known ? field : NULL;
}

static Field *field_called(Mesh *mesh, PyObject *name) {
    for (Field *field = mesh->fields; field; field = field->next)
        if (Py_TYPE(field->name) == Py_TYPE(name) && PyObject_RichCompareBool(field->name, name, Py_EQ) > 0)
            return field;
    return PyErr_Occurred() ? NULL : new_field(mesh, name);
}

/* The text is a name, or a program. */
Field *field_named(Mesh *mesh, const char *text, size_t size) {
    bool is_program = size && (uint8_t)*text == PROGRAM_MARK;
    PyObject *name = is_program ? PyBytes_FromStringAndSize(text, size) : PyUnicode_FromStringAndSize(text, size);
    Field *field = name ? field_called(mesh, name) : NULL;
    Py_XDECREF(name);
    return field;
}

bool field_has_function(const Field *field) { return field->derive; }

Program *field_program(Field *field) { return field->packed ? &field->program : NULL; }

void mesh_close(Mesh *mesh) {
    for (Field *field = mesh->fields; field; field = field->next) {
        for (Storage *part = field->parts; part < field->parts + mesh->table->parts; part++) {
            Py_XDECREF(part->given);
            PyBuffer_Release(&part->array.view), PyBuffer_Release(&part->starts.view);
            PyBuffer_Release(&part->bounds[0].view), PyBuffer_Release(&part->bounds[1].view);
        }
        Py_XDECREF(field->packed);
        PyObject *held[] = {field->name,      field->derive,   field->inputs,   field->storages, field->bounds[0],
                            field->bounds[1], field->memos[0], field->memos[1], field->memos[2]};
        for (size_t at = 0; at < sizeof held / sizeof *held; at++) Py_XDECREF(held[at]);
    }
    scratch_free(&mesh->scratch);
    Py_XDECREF(mesh->table_owner);
    Py_XDECREF(mesh->pieces);
}

/* Calls a method with the field's name, and with `side` unless that is negative. */
static PyObject *ask_pieces(const Field *field, PyObject *method, int side) {
    PyObject *args[] = {field->mesh->pieces, field->name, side ? Py_True : Py_False};
    return method ? PyObject_VectorcallMethod(method, args, side < 0 ? 2 : 3, NULL) : NULL;
}

/* An agent finds a part's arrays only when they are looked up. */
static PyObject *of_part(PyObject *by_part, int part) {
    PyObject *number = PyLong_FromLong(part), *item = number ? PyObject_GetItem(by_part, number) : NULL;
    Py_XDECREF(number);
    return item;
}

#define MISFIT(field, format, ...)                                                                                     \
    usage_error("%U.%U does not fit its layout: " format, (field)->mesh->table->name, (field)->name, __VA_ARGS__)

static int open_values(const Field *field, Array *array, PyObject *object) {
    PyBuffer_Release(&array->view);
    if (!object || array_open(array, object)) return -1;
    if (array->kind != KINDS) return 0;
    return usage_error("%U.%U has a type that views can't read; they read native float32, float64, bool and integers",
                       field->mesh->table->name, field->name);
}

static int open_flat(const Field *field, Storage *storage, PyObject *packed) {
    PyObject *flat = PyObject_GetAttrString(packed, "flat");
    PyObject *starts = flat ? PyObject_GetAttrString(packed, "starts") : NULL;
    PyBuffer_Release(&storage->starts.view);
    int failed =
        !starts || open_values(field, &storage->array, flat) || array_open_as(&storage->starts, starts, I8, 1, -1);
    Py_XDECREF(flat);
    Py_XDECREF(starts);
    return -failed;
}

/* Only a rank has such a field, so there is one part. */
static int open_remote(const Field *field, Storage *storage) {
    if (field->mesh->table->parts != 1) return malformed();
    PyObject *starts = attribute(storage->given, NAME("starts"));
    PyBuffer_Release(&storage->starts.view);
    if (starts && !array_open_as(&storage->starts, starts, I8, 1, -1)) storage->form = REMOTE;
    Py_XDECREF(starts);
    return storage->form == REMOTE ? 0 : -1;
}

static int open_storage(Field *field, int part) {
    if (!field->storages) field->storages = ask_pieces(field, NAME("storages"), -1);
    Storage *storage = &field->parts[part];
    PyObject *given = field->storages ? of_part(field->storages, part) : NULL;
    if (!given) return -1;
    Py_XSETREF(storage->given, given);
    Form form = PyObject_CheckBuffer(given) ? STACKED : PySequence_Check(given) ? LISTED : FLAT;
    if (form == LISTED && !PyList_Check(given) && PyObject_HasAttr(given, NAME("take")))
        return open_remote(field, storage);
    if (form == LISTED) Py_SETREF(storage->given, PySequence_Fast(given, "a list of arrays is needed"));
    if (!storage->given) return -1;
    if (form == STACKED && open_values(field, &storage->array, given)) return -1;
    if (form == FLAT && open_flat(field, storage, given)) return -1;
    storage->form = form;
    return 0;
}

/* How many values a patch has along an axis, without ghosts. */
INLINE int64_t stored_size(const Field *field, const Patch *patch, int axis) {
    return patch_size(field->mesh->table->grid, patch, axis) + has_axis(field->stagger, axis);
}

static int flat_cells(const Field *field, const Storage *storage, const Patch *patch, Cells *cells) {
    const Table *table = field->mesh->table;
    const Py_buffer *flat = &storage->array.view, *starts = &storage->starts.view;
    int64_t at = patch - table->patches - table->owners[patch->part].first, size[3];
    for (int axis = 0; axis < 3; axis++) size[axis] = stored_size(field, patch, axis);
    int64_t start = at < starts->shape[0] ? LOAD(int64_t, (const char *)starts->buf + at * starts->strides[0]) : -1;
    if (flat->ndim != 1 || start < 0 || start > flat->shape[0] - size[0] * size[1] * size[2])
        return MISFIT(field, "patch %lld lies outside its packed array", (long long)at);
    int64_t step = flat->strides[0];
    *cells = (Cells){
        (char *)flat->buf + start * step, {step, step * size[0], step * size[0] * size[1]}, storage->array.kind,
        field->stagger};
    return 0;
}

static int open_listed(Field *field, Storage *storage, const Patch *patch) {
    PyObject *list = storage->given;
    Py_ssize_t length = PySequence_Size(list);
    if (length < 0) return -1;
    if (patch->row >= length) return MISFIT(field, "it lists %zd arrays, and a patch is in row %d", length, patch->row);
    PyObject *array = PySequence_GetItem(list, patch->row);
    int status = open_values(field, &storage->array, array);
    Py_XDECREF(array);
    return status;
}

__attribute__((noinline)) static int find_cells(Field *field, Storage *storage, const Patch *patch, Cells *cells) {
    const Table *table = field->mesh->table;
    if (storage->form == UNOPENED && open_storage(field, patch->part)) return -1;
    if (storage->form == FLAT) return flat_cells(field, storage, patch, cells);
    if (storage->form == REMOTE) return usage_error("this view can't read a field of %U on a device", table->name);
    if (storage->form == LISTED && open_listed(field, storage, patch)) return -1;
    const Py_buffer *view = &storage->array.view;
    int dim = table->grid->dim, stacked = storage->form == STACKED;
    if (view->ndim != dim + stacked)
        return MISFIT(field, "an array has %d dimensions, not %d", view->ndim, dim + stacked);
    if (stacked && patch->row >= view->shape[0])
        return MISFIT(field, "it has %zd rows, and a patch is in row %d", view->shape[0], patch->row);
    *cells = (Cells){(char *)view->buf + (stacked ? patch->row * view->strides[0] : 0), {0}, storage->array.kind};
    cells->stagger = field->stagger;
    for (int axis = 0; axis < dim; axis++) {
        Py_ssize_t size = view->shape[view->ndim - 1 - axis];
        Py_ssize_t needed = stored_size(field, patch, axis) + 2 * field->ghosts[axis];
        if (size != needed)
            return MISFIT(field, "row %d has %zd cells along %c, and its patch needs %zd with ghosts", patch->row, size,
                          "xyz"[axis], needed);
        cells->stride[axis] = view->strides[view->ndim - 1 - axis];
        cells->base += field->ghosts[axis] * cells->stride[axis];
    }
    if (stacked && table->sides[0]) {
        storage->alike_rows = view->shape[0], storage->alike = *cells;
        storage->alike.base -= patch->row * view->strides[0];
    }
    return 0;
}

/* The cells are good until the mesh is closed, since that holds the array or the list that they are in. */
int field_cells(Field *field, const Patch *patch, Cells *cells) {
    Storage *storage = &field->parts[patch->part];
    if (patch->row >= storage->alike_rows) return find_cells(field, storage, patch, cells);
    *cells = storage->alike, cells->base += patch->row * storage->array.view.strides[0];
    return 0;
}

/* Those of a stored field, or of the first stored one that it is made of. */
const int64_t *field_ghosts(Field *field) {
    Field *input = field->packed && field->program.head.inputs ? field->program.inputs->field : NULL;
    if (field->derive && !(input = field_called(field->mesh, PyTuple_GET_ITEM(field->inputs, 0)))) return NULL;
    return input ? field_ghosts(input) : field->ghosts;
}

PyObject *field_name(const Field *field) { return field ? field->name : Py_None; }

/* 1 if a stored field is a Remote (model/remote.py). Its cells are then found by `field_places`, and fetched. */
int field_is_remote(Field *field, const Patch *patch) {
    const Storage *storage = &field->parts[patch->part];
    return storage->form == UNOPENED && open_storage(field, patch->part) ? -1 : storage->form == REMOTE;
}

/* As `field_cells`, but each address is a place in a contiguous stack, so the kind is KINDS. Returns a row's size. */
int64_t field_stacked_places(const Field *field, const Patch *patch, Cells *cells) {
    const Table *table = field->mesh->table;
    int64_t first = 0, size = 1;
    *cells = (Cells){.kind = KINDS, .stagger = field->stagger};
    for (int axis = 0; axis < table->grid->dim; axis++) {
        cells->stride[axis] = size, first += field->ghosts[axis] * size;
        size *= stored_size(field, patch, axis) + 2 * field->ghosts[axis];
    }
    cells->base = (const char *)(intptr_t)(patch->row * size + first);
    return size;
}

/* The same for a Remote, whose rows may differ in size. */
int field_places(Field *field, const Patch *patch, Cells *cells) {
    const Py_buffer *starts = &field->parts->starts.view;
    if (patch->row + 1 >= starts->shape[0]) return MISFIT(field, "it has no row %d", patch->row);
    const char *start = (const char *)starts->buf + patch->row * starts->strides[0];
    int64_t size = field_stacked_places(field, patch, cells);
    cells->base = (const char *)((intptr_t)cells->base + LOAD(int64_t, start) - patch->row * size);
    if (LOAD(int64_t, start + starts->strides[0]) - LOAD(int64_t, start) == size) return 0;
    return MISFIT(field, "row %d is not of its patch's size, with ghosts", patch->row);
}

/* `places` is bytes of int64. The values lie side by side, and the caller releases them unless this fails. */
int field_fetch(Field *field, PyObject *places, Array *values) {
    PyObject *taken = PyObject_CallMethodOneArg(field->parts->given, NAME("take"), places);
    *values = (Array){0};
    int status = open_values(field, values, taken);
    Py_XDECREF(taken);
    const Py_buffer *view = &values->view;
    if (!status && !(PyBuffer_IsContiguous(view, 'C') && view->len == PyBytes_GET_SIZE(places) / 8 * view->itemsize))
        status = malformed();
    if (status) PyBuffer_Release(&values->view);
    return status;
}

/* Gathers `count` values of each input, and calls the simulation's function. The caller releases `values`. */
int field_derive(Field *field, Gather *gather, void *task, size_t count, Py_buffer *values) {
    PyObject *inputs = PyTuple_New(PyTuple_GET_SIZE(field->inputs));
    if (!inputs) return -1;
    int status = 0;
    for (Py_ssize_t at = 0; !status && at < PyTuple_GET_SIZE(inputs); at++) {
        Field *input = field_called(field->mesh, PyTuple_GET_ITEM(field->inputs, at));
        PyObject *buffer = input ? PyByteArray_FromStringAndSize(NULL, count * sizeof(double)) : NULL;
        PyTuple_SET_ITEM(inputs, at, buffer);
        status = buffer ? gather(task, input, PyByteArray_AS_STRING(buffer)) : -1;
    }
    PyObject *result = status ? NULL : PyObject_CallObject(field->derive, inputs);
    Py_DECREF(inputs);
    status = result ? PyObject_GetBuffer(result, values, PyBUF_SIMPLE) : -1;
    Py_XDECREF(result);
    if (status || (values->len == (Py_ssize_t)(count * sizeof(double)) && (uintptr_t)values->buf % sizeof(double) == 0))
        return status;
    PyBuffer_Release(values);
    return usage_error("the function of %U.%U must return an ordinary array", field->mesh->table->name, field->name);
}

static int open_bounds(Field *field, int part, int side) {
    Array *array = &field->parts[part].bounds[side];
    if (!field->bounds[side]) field->bounds[side] = ask_pieces(field, NAME("bounds"), side);
    PyObject *given = field->bounds[side] ? of_part(field->bounds[side], part) : NULL;
    if (!given) return -1;
    bool unbounded = field->parts[part].unbounded[side] = given == Py_None;
    bool opened = !unbounded && !array_open(array, given);
    Py_DECREF(given);
    if (unbounded) return 0;
    if (opened && array->kind != KINDS &&
        (!array->view.ndim || array->view.len == array->view.shape[0] * array->view.itemsize))
        return 0;
    PyBuffer_Release(&array->view);
    return usage_error("rank %lld must give set_bounds a NumPy array with one number for each row of %U[%R]",
                       (long long)field->mesh->table->owners[part].rank, field->mesh->table->name, field->name);
}

/* The solver's bounds of one part's patches, for `bound_of`. They are good until the mesh is closed. */
int field_bounds(Field *field, int part, int sign, Bounds *bounds) {
    int side = sign > 0;
    const Storage *storage = &field->parts[part];
    const Py_buffer *view = &storage->bounds[side].view;
    *bounds = (Bounds){0};
    if (!view->obj && !storage->unbounded[side] && open_bounds(field, part, side)) return -1;
    if (storage->unbounded[side]) return 0;
    *bounds = (Bounds){view->buf, 1, 0, storage->bounds[side].kind};
    if (view->ndim) bounds->rows = view->shape[0], bounds->stride = view->strides[0];
    return 0;
}

/* Memory that all of a step's reductions of one field and sign share. Its first `cleared` bytes begin as zeros. */
char *field_memo(Field *field, int sign, size_t cleared, size_t size) {
    PyObject **memo = &field->memos[sign + 1];
    if (*memo) return PyByteArray_AS_STRING(*memo);
    PyObject *memos = attribute(field->mesh->pieces, NAME("memo"));
    PyObject *key = memos ? PyTuple_Pack(2, field->name, sign ? sign > 0 ? Py_True : Py_False : Py_None) : NULL;
    PyObject *found = key ? Py_XNewRef(PyDict_GetItemWithError(memos, key)) : NULL;
    if (!found && !PyErr_Occurred() && (found = PyByteArray_FromStringAndSize(NULL, size))) {
        memset(PyByteArray_AS_STRING(found), 0, cleared);
        if (PyDict_SetItem(memos, key, found)) Py_CLEAR(found);
    }
    Py_XDECREF(key);
    Py_XDECREF(memos);
    if (found && (!PyByteArray_CheckExact(found) || (size_t)PyByteArray_GET_SIZE(found) != size)) {
        Py_CLEAR(found);
        malformed();
    }
    return (*memo = found) ? PyByteArray_AS_STRING(found) : NULL;
}

/* Raises UsageError unless every patch fits its array. */
PyObject *py_check(PyObject *module, PyObject *args) {
    PyObject *pieces, *name;
    if (!PyArg_ParseTuple(args, "OU", &pieces, &name)) return NULL;
    Mesh mesh = {Py_NewRef(pieces), PyObject_GetAttrString(pieces, "table")};
    Field *field = mesh.table_owner && (mesh.table = table_of(mesh.table_owner)) ? field_called(&mesh, name) : NULL;
    Cells cells;
    for (int64_t at = 0; field && at < mesh.table->count; at++)
        if (field_cells(field, &mesh.table->patches[at], &cells)) field = NULL;
    mesh_close(&mesh);
    return field ? Py_NewRef(Py_None) : NULL;
}
