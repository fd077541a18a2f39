/* Outlines: the boxes that patches fill. They show what finer levels cover, and whether patches overlap. */
#include "kernels.h"

/* Unless levels are nested, all patches count as level 0, since none may overlap any other. */
int add_outline(const Table *table, Question *question, Output *out) {
    LevelBox *boxes = scratch_take(&question->scratch, table->count, sizeof *boxes);
    if (!boxes) return -1;
    size_t top = 0;
    FOR_PATCHES(patch, table, &question->body.reach) {
        int64_t level = question->body.flags & NESTED ? patch->level : 0;
        boxes[top++] = (LevelBox){clipped(&patch->box, &question->body.reach), level};
        while (top > 1 && boxes[top - 2].level == level && box_absorb(&boxes[top - 2].box, &boxes[top - 1].box)) top--;
    }
    PartHead head = {sizeof head + top * sizeof *boxes, OUTLINE};
    return top && (output_add(out, &head, sizeof head) || output_add(out, boxes, top * sizeof *boxes)) ? -1 : 0;
}

PyObject *py_fingerprint(PyObject *module, PyObject *boxes) {
    Py_buffer view;
    if (PyObject_GetBuffer(boxes, &view, PyBUF_SIMPLE)) return NULL;
    uint64_t print = 0;
    for (size_t at = 0; at < view.len / sizeof(LevelBox); at++) {
        LevelBox it = LOAD(LevelBox, (char *)view.buf + at * sizeof it);
        print += fingerprint(&it.box) * (it.level ? scramble(it.level, 0xd6e8feb86659fd93ull) | 1 : 1);
    }
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(print);
}

/* Two boxes of one level that overlap, or None. They must be sorted by level, lowest x and lowest y. */
PyObject *py_overlap(PyObject *module, PyObject *boxes) {
    Py_buffer view;
    if (PyObject_GetBuffer(boxes, &view, PyBUF_SIMPLE)) return NULL;
    Py_ssize_t count = view.len / sizeof(LevelBox), found[2] = {-1, -1};
    Py_ssize_t *ends = PyMem_New(Py_ssize_t, count + 1); /* of each box's run of those with the same lowest x */
    if (!ends) return PyBuffer_Release(&view), PyErr_NoMemory();
    for (Py_ssize_t first = count - 1; first >= 0 && found[0] < 0; first--) {
        LevelBox a = LOAD(LevelBox, (char *)view.buf + first * sizeof a);
        ends[first] = first + 1;
        for (Py_ssize_t second = first + 1; second < count;) {
            LevelBox b = LOAD(LevelBox, (char *)view.buf + second * sizeof b);
            if (b.level != a.level || b.box.lo[0] >= a.box.hi[0]) break;
            if (second == first + 1 && b.box.lo[0] == a.box.lo[0]) ends[first] = ends[second];
            if (meets(&a.box, &b.box)) found[0] = first, found[1] = second;
            second = b.box.lo[1] >= a.box.hi[1] ? ends[second] : second + 1;
        }
    }
    PyMem_Free(ends);
    PyBuffer_Release(&view);
    return found[0] < 0 ? Py_NewRef(Py_None) : Py_BuildValue("nn", found[0], found[1]);
}
