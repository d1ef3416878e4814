//! A `Vec` begins with room for four items, and doubles. A gateway has dozens of lists of one or two large items, and the record
//! of a large run has a million that only grow. A third of their memory or more would be empty.

pub trait Snug<T> {
    /// Makes room for so many more items, by adding a quarter if there is too little.
    fn make_room(&mut self, items: usize);
    fn push_snug(&mut self, item: T) -> &mut T;
}

impl<T> Snug<T> for Vec<T> {
    fn make_room(&mut self, items: usize) {
        if self.capacity() - self.len() < items {
            self.reserve_exact(items + self.len() / 4);
        }
    }

    fn push_snug(&mut self, item: T) -> &mut T {
        self.make_room(1);
        self.push_mut(item)
    }
}
