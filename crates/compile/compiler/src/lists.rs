//! Many short lists in one allocation.

use std::ops::{Index, Range};

pub struct Lists<T> {
    starts: Vec<u32>,
    pub items: Vec<T>,
}

impl<T> Lists<T> {
    pub fn new() -> Self {
        Lists { starts: vec![0], items: Vec::new() }
    }

    /// Puts each item in the list that it names, keeping their order.
    pub fn grouped(count: usize, items: impl IntoIterator<Item = (u32, T)>) -> Self {
        let (lists, items): (Vec<u32>, Vec<T>) = items.into_iter().unzip();
        let mut starts = vec![0; count + 1];
        lists.iter().for_each(|&list| starts[list as usize + 1] += 1);
        (0..count).for_each(|list| starts[list + 1] += starts[list]);
        let mut next = starts.clone();
        let mut slots: Vec<Option<T>> = lists.iter().map(|_| None).collect();
        for (list, item) in lists.into_iter().zip(items) {
            slots[next[list as usize] as usize] = Some(item);
            next[list as usize] += 1;
        }
        Lists { starts, items: slots.into_iter().map(|slot| slot.expect("every slot was counted")).collect() }
    }

    /// Adds a list at the end, and lends it.
    pub fn push(&mut self, list: impl IntoIterator<Item = T>) -> &mut [T] {
        let start = self.items.len();
        self.items.extend(list);
        self.starts.push(self.items.len() as u32);
        &mut self.items[start..]
    }

    /// Each item, with the list that it is in.
    pub fn into_items(self) -> impl Iterator<Item = (u32, T)> {
        let lengths = Vec::from_iter(self.starts.windows(2).map(|ends| (ends[1] - ends[0]) as usize));
        (0..).zip(lengths).flat_map(|(list, length)| std::iter::repeat_n(list, length)).zip(self.items)
    }

    /// Where these lists lie in `items`.
    pub fn span(&self, lists: Range<usize>) -> Range<usize> {
        self.starts[lists.start] as usize..self.starts[lists.end] as usize
    }
}

impl<T> Index<usize> for Lists<T> {
    type Output = [T];

    fn index(&self, list: usize) -> &[T] {
        &self.items[self.span(list..list + 1)]
    }
}
