/* A mesh's geometry, and the patches of one or more ranks as one table. A rank builds it after every regrid. */
#include "kernels.h"

#define CELLS_MAX ((int64_t)1 << 56) /* along an axis, so that no coordinate overflows when it is scaled */

const Grid *grid_of(PyObject *capsule) { return PyCapsule_GetPointer(capsule, "grid"); }
const Table *table_of(PyObject *capsule) { return PyCapsule_GetPointer(capsule, "table"); }

static void free_grid(PyObject *capsule) {
    Py_DECREF(grid_of(capsule)->given);
    PyMem_Free((void *)grid_of(capsule));
}

static void free_table(PyObject *capsule) {
    Table *table = (Table *)table_of(capsule);
    Py_DECREF(table->name);
    Py_DECREF(table->grid_owner);
    wholes_clear(&table->findings->layouts);
    for (int axis = 0; axis < 3; axis++) PyMem_Free(table->findings->strips[axis]);
    PyMem_Free(table);
}

/* For O&: three int64 that aren't negative, from one number for all axes, or a tuple with x first. */
int by_axis(PyObject *given, void *numbers) {
    int64_t *each = numbers;
    bool listed = PyTuple_Check(given);
    for (int axis = 0; axis < 3; axis++) {
        if (listed)
            each[axis] = axis < PyTuple_GET_SIZE(given) ? PyLong_AsLong(PyTuple_GET_ITEM(given, axis)) : 0;
        else
            each[axis] = axis ? each[0] : PyLong_AsLong(given);
        if (each[axis] < 0 || each[axis] > INT32_MAX) return PyErr_Occurred() ? 0 : (malformed(), 0);
    }
    return 1;
}

static int read_level(Grid *grid, Level *level, PyObject *given) {
    long long scale[3];
    double *spacing = level->spacing;
    PyObject *marks[3];
    if (!PyArg_ParseTuple(given, "(LLL)(ddd)SSS", scale, scale + 1, scale + 2, spacing, spacing + 1, spacing + 2, marks,
                          marks + 1, marks + 2))
        return -1;
    for (int axis = 0; axis < 3; axis++) {
        int64_t own = level->scale[axis] = scale[axis], size = PyBytes_GET_SIZE(marks[axis]);
        if (own < 1 || grid->count[axis] < own || grid->count[axis] > CELLS_MAX)
            return usage_error("a mesh must have 1 to 2^56 cells along each axis, at every level");
        level->shift[axis] = own & (own - 1) ? -1 : __builtin_ctzll(own);
        level->marks[axis] = size ? (const double *)PyBytes_AS_STRING(marks[axis]) : NULL;
        if (size != (grid->level->marks[axis] ? 8 * (2 * (grid->count[axis] / own) + 1) : 0)) return malformed();
    }
    return 0;
}

PyObject *py_grid(PyObject *module, PyObject *args) {
    Grid grid = {0};
    PyObject *levels;
    double *low = grid.low, *high = grid.high, *density = grid.density, *slack = grid.slack;
    long long count[3];
    if (!PyArg_ParseTuple(args, "i(ddd)(ddd)(ddd)(ddd)(LLL)O!", &grid.dim, low, low + 1, low + 2, high, high + 1,
                          high + 2, density, density + 1, density + 2, slack, slack + 1, slack + 2, count, count + 1,
                          count + 2, &PyTuple_Type, &levels))
        return NULL;
    if (grid.dim < 2 || grid.dim > 3 || PyTuple_GET_SIZE(levels) < 1 || PyTuple_GET_SIZE(levels) > LEVELS_MAX)
        return usage_error("a mesh must be 2-D or 3-D, with 1 to %d levels", LEVELS_MAX), NULL;
    grid.levels = PyTuple_GET_SIZE(levels);
    grid.given = levels;
    for (int axis = 0; axis < 3; axis++)
        grid.count[axis] = count[axis], grid.last[axis] = nextafter(high[axis], low[axis]);
    for (int level = 0; level < grid.levels; level++)
        if (read_level(&grid, &grid.level[level], PyTuple_GET_ITEM(levels, level))) return NULL;
    Grid *kept = PyMem_Malloc(sizeof grid);
    if (!kept) return PyErr_NoMemory();
    *kept = grid;
    PyObject *capsule = PyCapsule_New(kept, "grid", free_grid);
    if (!capsule) return PyMem_Free(kept), NULL;
    Py_INCREF(levels);
    return capsule;
}

int64_t stretched_cell_at(const Grid *grid, int axis, double position) {
    const double *marks = grid->level[grid->levels - 1].marks[axis];
    int64_t low = -1, high = grid->count[axis] - 1, step = 2 - has_axis(grid->halved, axis);
    position += grid->slack[axis];
    while (low < high) {
        int64_t middle = (low + high + 1) / 2;
        if (marks[middle * step] <= position)
            low = middle;
        else
            high = middle - 1;
    }
    return low;
}

/* For samples, which need only to find their cells. */
const Grid *grid_halved(const Grid *grid, int axes, Scratch **scratch) {
    if (!axes) return grid;
    Grid *halved = scratch_take(scratch, 1, sizeof *grid);
    if (!halved) return NULL;
    memcpy(halved, grid, offsetof(Grid, level) + grid->levels * sizeof(Level));
    halved->halved = axes;
    for (int axis = 0; axis < 3; axis++)
        if (has_axis(axes, axis)) halved->count[axis] *= 2, halved->density[axis] *= 2;
    return halved;
}

/* It has the same patches in the same order. */
const Table *table_halved(const Table *table, int axes, Scratch **scratch) {
    if (!axes) return table;
    int64_t groups = (table->count + GROUP - 1) / GROUP;
    Table *halved = scratch_take(scratch, 1, sizeof *table + groups * sizeof(Box) + table->count * sizeof(Patch));
    if (!halved) return NULL;
    *halved = *table;
    halved->bounds = in_halves(table->bounds, axes);
    halved->groups = (Box *)(halved + 1), halved->patches = (Patch *)(halved->groups + groups);
    for (int64_t at = 0; at < groups; at++) halved->groups[at] = in_halves(table->groups[at], axes);
    for (int64_t at = 0; at < table->count; at++)
        halved->patches[at] = table->patches[at], halved->patches[at].box = in_halves(table->patches[at].box, axes);
    return (halved->grid = grid_halved(table->grid, axes, scratch)) ? halved : NULL;
}

enum { LEVEL, LO, HI, ROW, COLUMNS };

INLINE int64_t entry(const Array *column, int64_t row, int axis) {
    const Py_buffer *view = &column->view;
    return LOAD(int64_t, (const char *)view->buf + row * view->strides[0] + (axis ? axis * view->strides[1] : 0));
}

INLINE void enclose(Box *box, const Box *other) {
    for (int axis = 0; axis < 3; axis++) {
        box->lo[axis] = least(box->lo[axis], other->lo[axis]);
        box->hi[axis] = most(box->hi[axis], other->hi[axis]);
    }
}

/* Returns what is wrong with the patch, or NULL. */
INLINE const char *add_patch(Table *table, const Array *columns, int64_t at, int dim) {
    const Grid *grid = table->grid;
    int64_t level = entry(&columns[LEVEL], at, 0), row = entry(&columns[ROW], at, 0), size[3] = {1, 1, 1};
    if (level < 0 || level >= grid->levels || row < 0 || row > INT32_MAX)
        return "has a negative row, or a level outside those declared";
    Patch patch = {{{0, 0, 0}, {1, 1, 1}}, level, table->parts, row, table->tiles};
    for (int axis = 0; axis < dim; axis++) {
        int64_t lo = entry(&columns[LO], at, axis), hi = entry(&columns[HI], at, axis);
        int64_t scale = grid->level[level].scale[axis];
        if (lo >= hi) return "is empty: hi must be above lo";
        if (lo < 0 || __builtin_mul_overflow(hi, scale, &patch.box.hi[axis]) || patch.box.hi[axis] > grid->count[axis])
            return "reaches outside the domain";
        patch.box.lo[axis] = lo * scale, size[axis] = hi - lo;
    }
    int64_t tiles = 1, sides[3];
    if ((size[0] | size[1] | size[2]) > TILE_CELLS || size[0] * size[1] * size[2] > TILE_CELLS) {
        tile_sides(size, sides);
        for (int axis = 0; axis < 3; axis++) {
            tiles *= (least(size[axis], INT32_MAX) + sides[axis] - 1) / sides[axis];
            if (size[axis] > INT32_MAX || tiles > INT32_MAX - table->tiles) return "is too large";
        }
    }
    if (!table->count) memcpy(table->sides, size, sizeof size);
    if (size[0] != table->sides[0] || size[1] != table->sides[1] || size[2] != table->sides[2]) table->sides[0] = 0;
    Box *group = &table->groups[table->count / GROUP];
    if (table->count % GROUP)
        enclose(group, &patch.box);
    else
        *group = patch.box;
    table->patches[table->count++] = patch, table->tiles += tiles;
    return NULL;
}

static int add_layout(Table *table, PyObject *layout, int64_t room) {
    PyObject *names[COLUMNS] = {NAME("level"), NAME("lo"), NAME("hi"), NAME("row")};
    Array columns[COLUMNS];
    int opened = 0, dim = table->grid->dim;
    Py_ssize_t count = -1;
    const char *fault = NULL;
    for (; opened < COLUMNS; opened++) {
        PyObject *column = attribute(layout, names[opened]);
        int failed =
            !column || array_open_as(&columns[opened], column, I8, opened == LO || opened == HI ? 2 : 1, count);
        Py_XDECREF(column);
        if (failed) break;
        count = columns[LEVEL].view.shape[0];
    }
    if (opened == COLUMNS) {
        if (count > room - table->count || columns[LO].view.shape[1] != dim || columns[HI].view.shape[1] != dim)
            fault = "has corners of the wrong dimension";
        for (int64_t at = 0; at < count && !fault; at++)
            fault = dim == 2 ? add_patch(table, columns, at, 2) : add_patch(table, columns, at, 3);
    }
    int status = fault ? usage_error("a patch of %U %s", table->name, fault) : opened < COLUMNS ? -1 : 0;
    while (opened) PyBuffer_Release(&columns[--opened].view);
    return status;
}

PyObject *py_table(PyObject *module, PyObject *args) {
    PyObject *name, *grid, *layouts, *ranks;
    int count;
    if (!PyArg_ParseTuple(args, "UOiO!O!", &name, &grid, &count, &PyList_Type, &layouts, &PyList_Type, &ranks) ||
        !grid_of(grid))
        return NULL;
    Py_ssize_t parts = PyList_GET_SIZE(layouts), groups = count / GROUP + 1;
    if (count < 0 || parts != PyList_GET_SIZE(ranks)) return malformed(), NULL;
    Table *table = PyMem_Malloc(sizeof *table + sizeof(Findings) + parts * sizeof(Owner) + groups * sizeof(Box) +
                                count * sizeof(Patch));
    if (!table) return PyErr_NoMemory();
    *table = (Table){.grid = grid_of(grid), .name = name, .grid_owner = grid};
    table->findings = memset(table + 1, 0, sizeof(Findings));
    table->owners = (Owner *)(table->findings + 1);
    table->groups = (Box *)(table->owners + parts);
    table->patches = (Patch *)(table->groups + groups);
    PyObject *capsule = PyCapsule_New(table, "table", free_table);
    if (!capsule) return PyMem_Free(table), NULL;
    Py_INCREF(name), Py_INCREF(grid);
    for (; table->parts < parts; table->parts++) {
        table->owners[table->parts] = (Owner){PyLong_AsLongLong(PyList_GET_ITEM(ranks, table->parts)), table->count};
        if (PyErr_Occurred() || add_layout(table, PyList_GET_ITEM(layouts, table->parts), count)) {
            Py_DECREF(capsule);
            return NULL;
        }
    }
    if (table->count) table->bounds = table->groups[0];
    for (int64_t group = 1; group * GROUP < table->count; group++) enclose(&table->bounds, &table->groups[group]);
    return capsule;
}

/* Opens a layout's `lo`, `hi` and `row`, and returns how many of them the caller must release. */
static int open_boxes(Array columns[3], PyObject *const *given) {
    int opened = 0;
    for (; opened < 3 && !PyErr_Occurred(); opened++)
        if (array_open_as(&columns[opened], given[opened], I8, opened < 2 ? 2 : 1,
                          opened ? columns->view.shape[0] : -1))
            break;
    return opened;
}

INLINE int axes_of(const Array *columns) { return least(least(columns[0].view.shape[1], columns[1].view.shape[1]), 3); }

/* How many rows a layout needs, and the shape of its patches with their ghosts, or None if they differ. */
PyObject *py_extent(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 4) return PyErr_Format(PyExc_TypeError, "extent(lo, hi, row, int)");
    Array columns[3];
    int64_t margin[3], rows = 0, sizes[3] = {0}, differences = 0;
    if (!by_axis(args[3], margin)) return NULL;
    int opened = open_boxes(columns, args), dim = opened == 3 ? axes_of(columns) : 0;
    for (int64_t at = 0; dim && at < columns[0].view.shape[0]; at++) {
        rows = most(rows, entry(&columns[2], at, 0) + 1);
        for (int axis = 0; axis < dim; axis++) {
            int64_t size = entry(&columns[1], at, axis) - entry(&columns[0], at, axis) + margin[axis];
            differences |= at ? size ^ sizes[axis] : 0, sizes[axis] = size;
        }
    }
    while (opened) PyBuffer_Release(&columns[--opened].view);
    if (PyErr_Occurred()) return NULL;
    if (differences) return Py_BuildValue("LO", (long long)rows, Py_None);
    long long z = sizes[2], y = sizes[1], x = sizes[0];
    return dim == 3 ? Py_BuildValue("L(LLL)", (long long)rows, z, y, x) : Py_BuildValue("L(LL)", (long long)rows, y, x);
}

static bool is_plain_list(PyObject *list, PyObject *type, PyObject *dtype) {
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list); at++) {
        PyObject *item = PyList_GET_ITEM(list, at);
        if (item != Py_None && (PyObject *)Py_TYPE(item) != type) return false;
        if (item != Py_None && PyObject_RichCompareBool(((NumpyArray *)item)->dtype, dtype, Py_EQ) != 1) return false;
    }
    return true;
}

PyObject *py_patches_fit(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 7 || !PyList_Check(args[0]) || !PyType_Check(args[1]) ||
        strcmp(((PyTypeObject *)args[1])->tp_name, "numpy.ndarray"))
        return PyErr_Format(PyExc_TypeError, "patches_fit(list, numpy.ndarray, dtype, lo, hi, row, int)");
    Array columns[3];
    int64_t margin[3];
    if (!by_axis(args[6], margin)) return NULL;
    int opened = open_boxes(columns, args + 3), dim = opened == 3 ? axes_of(columns) : 0;
    bool fit = dim && is_plain_list(args[0], args[1], args[2]);
    for (int64_t at = 0; fit && at < columns[0].view.shape[0]; at++) {
        uint64_t row = entry(&columns[2], at, 0);
        PyObject *item = row < (uint64_t)PyList_GET_SIZE(args[0]) ? PyList_GET_ITEM(args[0], row) : Py_None;
        const NumpyArray *patch = (NumpyArray *)item;
        fit = item != Py_None && patch->ndim == dim;
        for (int axis = 0; fit && axis < dim; axis++)
            fit = patch->shape[dim - 1 - axis] ==
                  entry(&columns[1], at, axis) - entry(&columns[0], at, axis) + margin[axis];
    }
    while (opened) PyBuffer_Release(&columns[--opened].view);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(fit);
}

/* Each row of a cover is one word. It marks every tile that the box touches. */
void cover_mark(uint64_t *rows, const Grid *grid, const Box *box) {
    int64_t width = grid->count[0], height = grid->count[1];
    int64_t first = box->lo[0] * COVER_SIDE / width, last = (box->hi[0] * COVER_SIDE - 1) / width;
    int64_t top = (box->hi[1] * COVER_SIDE - 1) / height;
    for (int64_t row = box->lo[1] * COVER_SIDE / height; row <= top; row++)
        rows[row] |= ~0ull << first & ~0ull >> (COVER_SIDE - 1 - last);
}

PyObject *py_cover(PyObject *module, PyObject *capsule) {
    const Table *table = table_of(capsule);
    if (!table) return NULL;
    uint64_t rows[COVER_SIDE] = {0};
    for (int64_t at = 0; at < table->count; at++) cover_mark(rows, table->grid, &table->patches[at].box);
    return PyBytes_FromStringAndSize((char *)rows, sizeof rows);
}
